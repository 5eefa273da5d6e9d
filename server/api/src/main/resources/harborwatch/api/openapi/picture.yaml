paths:
  /v1/updates:
    get:
      operationId: streamUpdates
      summary: Every published update, endlessly
      description: >-
        A cursor line comes at once, after each batch, and at least every second. Act on a batch when its cursor
        arrives. When the stream ends, resume from the last cursor, on any node.
        Several clients can share the stream by `shards`; a cursor can be narrowed, but not widened. A cursor that the
        logs no longer reach gets 410, or 503 for up to 15 minutes while a replica that may have it is away.
      parameters:
        - {name: after, in: query, description: A cursor to resume from., schema: {type: string}}
        - {name: version, in: query, description: 'Of the binary form. 2 is about a quarter of the size, and 3 adds `heard`, `seen` and `parted`.', schema: {type: integer, minimum: 1, maximum: 3, default: 1}}
        - {name: lineage, in: query, description: Adds `applied`., schema: {type: boolean, default: false}}
        - {name: shards, in: query, description: 'Only these shards, as in `1,4`.', explode: false, schema: {type: array, items: {type: integer}}}
        - {name: format, in: query, schema: {type: string, enum: [json, binary], default: json}}
        - name: compress
          in: query
          description: 'Compresses JSON, if the request has `Accept-Encoding: gzip`.'
          schema: {type: boolean, default: false}
      responses:
        '200':
          description: Lines that are each an update or a cursor.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: '#/components/schemas/Update'
                  - type: object
                    required: [cursor]
                    properties:
                      cursor: {type: string}
                      log_time: {type: integer, format: int64}
                      missing_shards: {type: array, items: {type: integer}, description: The stream began without these.}
                      behind_ms:
                        type: integer
                        format: int64
                        description: How far this stream is behind what the node has, if by a second or more.
            application/octet-stream:
              schema: {type: string, format: binary}
        '410': {$ref: '#/components/responses/Error'}
        default: {$ref: '#/components/responses/Error'}
  /v1/view:
    get:
      operationId: streamView
      summary: The live tracks in a box, and then frames of what changed
      parameters:
        - {name: bbox, in: query, description: 'west,south,east,north; else the world.', schema: {type: string}}
        - {name: unconfirmed, in: query, description: Adds unconfirmed tracks., schema: {type: boolean, default: false}}
        - {name: plots, in: query, description: Adds tentative tracks., schema: {type: boolean, default: false}}
        - name: coarse
          in: query
          description: Leaves out the updates that dead reckoning foretells. Only for the binary form.
          schema: {type: boolean, default: false}
        - name: overload
          in: query
          description: Adds thinned and closed areas to the binary form. JSON always has them.
          schema: {type: boolean, default: false}
        - name: if_room
          in: query
          description: A node that has many views already answers 429, so that the client can ask another.
          schema: {type: boolean, default: false}
        - name: if_near
          in: query
          description: A node whose views are all over 3 degrees from this one answers 429 too.
          schema: {type: boolean, default: false}
        - {name: format, in: query, schema: {type: string, enum: [json, binary], default: json}}
        - name: compress
          in: query
          description: 'Compresses JSON, if the request has `Accept-Encoding: gzip`.'
          schema: {type: boolean, default: false}
      responses:
        '200':
          description: Lines that are each an update, a track that is gone, or the end of a frame.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: '#/components/schemas/Update'
                  - type: object
                    required: [track, gone]
                    properties: {track: {type: string}, gone: {type: boolean}, into: {type: string}}
                  - type: object
                    required: [frame]
                    properties:
                      frame: {type: integer, format: int64, description: The log time of the stalest shard.}
                      stale_shards: {type: array, items: {type: integer}}
                      overload:
                        type: array
                        description: The areas in the box that suffer from overload. Present only when they change.
                        items:
                          type: object
                          required: [state, corners]
                          properties:
                            state: {type: string, enum: [thinned, closed]}
                            corners:
                              type: array
                              description: Four, each a longitude and a latitude.
                              items: {type: array, items: {type: number}}
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: '#/components/responses/Error'}
  /v1/corrections:
    post:
      operationId: correctTrack
      summary: Merges a track into another, ends it, undoes either, or sets, clears or resets its identity
      description: >-
        Needs a supervisor's or an admin's token. Only live and unconfirmed tracks can be corrected. An undo names the id
        that was ended or merged away, works for 10 minutes, and shows the object again under a new id. The status is 409
        if the track signals distress, or has meanwhile ended or been merged in some other way. It is also 409 if `into` is in
        distress and has fallen silent.
        After a gap, a corrected object with no name is known again by its course and speed, by its place beside the
        other track of a merge, or once up to 12 ships around it have been found. A call finds a corrected track by the
        identity that it sends, and within about a mile by the one that it was given.
      requestBody:
        required: true
        content:
          application/json:
            example: {action: identify, track: 7f3a01c2, identity: 'mmsi:240000123'}
            schema:
              type: object
              required: [action, track]
              properties:
                action: {type: string, enum: [merge, end, undo, identify, reset_identity]}
                track: {type: string}
                into: {type: string, description: For merge. The track that survives.}
                identity: {type: [string, 'null'], maxLength: 96, description: For identify. Null clears it. Nine digits alone are an MMSI.}
      responses:
        '200':
          description: The correction is durable, and the picture shows it. It is kept as this observation.
          content:
            application/json:
              schema:
                type: object
                required: [sensor, seq, time]
                properties:
                  sensor: {type: string}
                  seq: {type: integer, format: int64}
                  time: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Error'}
  /v1/tracks:
    get:
      operationId: listTracks
      summary: The live tracks, never older than anything that a client has seen
      parameters:
        - {name: bbox, in: query, description: 'west,south,east,north; else the world.', schema: {type: string}}
        - {name: unconfirmed, in: query, description: Adds unconfirmed tracks., schema: {type: boolean, default: false}}
        - name: partial
          in: query
          description: Leaves out a shard that has no quorum, where the status would otherwise be 503.
          schema: {type: boolean, default: false}
      responses:
        '200':
          description: A GeoJSON FeatureCollection of points, compressed if the request accepts gzip.
          content:
            application/geo+json:
              schema:
                type: object
                required: [type, log_time, features]
                properties:
                  type: {type: string, enum: [FeatureCollection]}
                  log_time: {type: integer, format: int64}
                  missing_shards: {type: array, items: {type: integer}}
                  features:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        geometry: {type: object}
                        properties: {$ref: '#/components/schemas/Update'}
        default: {$ref: '#/components/responses/Error'}
  /v1/search:
    get:
      operationId: searchTracks
      summary: Tracks, live or ended, by name, callsign, identity or id
      description: >-
        Ended tracks come last. A part of a name, identity or id is matched against about the last 20,000 tracks that
        left the screen on each shard. Earlier and archived ones, and those that ended before 0.7.0, are found by a
        whole id or identity, or by the ten best names. Those that ended before 0.5.0 are only in playback.
      parameters:
        - {name: q, in: query, required: true, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
      responses:
        '200':
          description: Whole matches first, then prefixes, then parts.
          content:
            application/json:
              schema:
                type: object
                required: [log_time, tracks]
                properties:
                  log_time: {type: integer, format: int64}
                  missing_shards: {type: array, items: {type: integer}}
                  more: {type: boolean, description: More than `limit` match.}
                  missing_history: {type: boolean, description: Tracks that have ended could not be searched.}
                  searched_from:
                    description: Tracks that ended before this time were found only by a whole id or identity, or by the ten best names.
                    type: integer
                    format: int64
                  tracks: {type: array, items: {$ref: '#/components/schemas/Update'}}
        default: {$ref: '#/components/responses/Error'}
components:
  schemas:
    Update:
      type: object
      required: [track, version, status, shard, epoch]
      properties:
        track: {type: string}
        version: {type: integer, format: int64}
        status: {type: string, enum: [tentative, live, merged, ended]}
        into: {type: string, description: The track that survives a merge.}
        time: {type: integer, format: int64}
        lat: {type: number}
        lon: {type: number}
        alt_m: {type: number}
        speed_mps: {type: number}
        course_deg: {type: number}
        err_m: {type: number}
        kind: {type: string, enum: [vessel, aircraft, drone]}
        identity: {type: string}
        name: {type: string}
        callsign: {type: string}
        unconfirmed: {type: boolean}
        identity_corrected: {type: boolean}
        heard: {type: integer, format: int64, description: 'When its transponder last reported, to the second, if within 36 hours of `time`.'}
        seen: {type: integer, format: int64, description: 'When a plot last saw it, to the second, if within 4 hours of `time`.'}
        parted: {type: boolean, description: Scans hold it here while its transponder says that it is elsewhere.}
        formerly: {type: string, description: 'The identity or the track that it probably continues. It is withdrawn if that is found elsewhere, and is not in the binary stream or history.'}
        coasting: {type: boolean}
        identity_conflict: {type: boolean}
        emergency: {type: string}
        nav_status: {type: string}
        heading_deg: {type: integer}
        ship_type: {type: integer}
        length_m: {type: integer}
        beam_m: {type: integer}
        imo: {type: integer}
        draught_m: {type: number}
        eta: {type: string, description: 'In UTC, as in 03-15 14:30, or 03-15 if the ship states no hour.'}
        destination: {type: string}
        shard: {type: integer}
        epoch: {type: integer, format: int64}
        committed_epoch:
          type: integer
          format: int64
          description: Present if a stream held the update back while its shard got a new worker. `epoch` is then the newer one.
        applied:
          type: object
          additionalProperties: {type: array, items: {type: integer, format: int64}}
