openapi: 3.1.0
info:
  title: Harbor Watch
  version: '1'
  description: >-
    Any node answers any request. Times are milliseconds since 1970 UTC, and positions are WGS 84 degrees. Clients
    must ignore fields that they do not know.
    A request that orders something, such as a token, a correction or a drain, gets 400 for any unknown key.
    A sender's data is saved all the same, and the reply names them in `unknown_keys`. Any other request gets 400 for a parameter
    that it does not take, except that a GET outside `/v1/ogc` goes on unless the name looks like a filter. It then lists such names,
    percent-encoded, in the header `Unknown-Parameters`.
  license: {name: Apache-2.0, identifier: Apache-2.0}
paths:
  /v1/observations:
    get:
      operationId: listObservations
      summary: The saved observations, each once and oldest first, with the track that each was applied to
      description: >-
        `track` and `identity` use an index, and a small `bbox` passes over the shards that had nothing there. Any other
        query decodes its whole span. An observation on its way to another shard can lack `track` for a moment.
      parameters:
        - {name: from, in: query, description: 'Default: the oldest.', schema: {$ref: '#/components/schemas/Time'}}
        - {name: to, in: query, description: 'Included. Default: the newest.', schema: {$ref: '#/components/schemas/Time'}}
        - {name: track, in: query, description: Also gives those of tracks merged into it., schema: {type: string}}
        - {name: identity, in: query, description: What the observation itself carries., schema: {type: string}}
        - {name: sensor, in: query, schema: {type: string}}
        - {name: bbox, in: query, description: 'west,south,east,north; else the world.', schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000, default: 50000}}
        - {name: after, in: query, description: The `next` of the reply before., schema: {type: string}}
      responses:
        '200':
          description: JSON Lines. The last line has `oldest`, and `next` if the reply was cut short.
          content:
            application/x-ndjson:
              schema:
                anyOf:
                  - allOf:
                      - $ref: '#/components/schemas/Observation'
                      - {type: object, properties: {track: {type: string}}}
                  - type: object
                    required: [oldest]
                    properties:
                      oldest: {type: integer, format: int64, description: 'Nothing is missing from this time on, except from a backup to its restore.'}
                      gaps: {$ref: '#/components/schemas/Gaps'}
                      next: {type: string}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: saveObservations
      summary: Saves up to 10,000 observations
      parameters:
        - {name: Harbor-Resent, in: header, schema: {type: string}, description: An earlier attempt may have saved these.}
        - {name: Harbor-Waited, in: header, schema: {type: integer, format: int64}, description: 'The milliseconds since these were first due to be sent. A busy worker counts up to 2,000 of them toward the 3 s in which it must publish or refuse.'}
        - {name: Harbor-Deadline, in: header, schema: {type: integer, format: int64}, description: 'After this time by the cluster''s clock, only distress is saved, and other new reports are `expired`.'}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            example: {sensor: ais-03, seq: 4410, time: 1799100903120, lat: 39.10409, lon: 23.2099, identity: 'mmsi:240000123', speed_mps: 6.2, course_deg: 84}
            schema: {$ref: '#/components/schemas/Observation'}
          application/vnd.harborwatch.observations:
            schema: {type: string, format: binary}
      responses:
        '200':
          description: Every line that is not refused is durable on a majority of its replicas.
          headers:
            Retry-After: {schema: {type: integer}, description: 'If lines are refused as `overload`, the seconds to wait before sending them again.'}
          content:
            application/json:
              schema:
                type: object
                required: [saved, refused]
                properties:
                  saved: {type: integer}
                  unknown_keys: {type: array, maxItems: 20, items: {type: string}, description: Keys that have no effect. Absent if there are none.}
                  refused:
                    type: array
                    items:
                      type: object
                      required: [line, reason, detail]
                      properties:
                        line: {type: integer, minimum: 1}
                        reason: {type: string, enum: [late, future, invalid, forbidden, overload, muted, expired]}
                        detail: {type: string}
        '413': {$ref: '#/components/responses/Error', description: Too large. Nothing was saved.}
        '429': {$ref: '#/components/responses/Error', description: 'Overload. This attempt saved nothing, though an earlier one may have. Wait for `Retry-After`.'}
        '503': {$ref: '#/components/responses/Error', description: 'The outcome is unknown: send it again.'}
        default: {$ref: '#/components/responses/Error'}
  /v1/observations/saved:
    post:
      operationId: findSavedIds
      summary: Tells which ids were saved in about the last minute, for a client that is about to refuse reports itself
      requestBody:
        required: true
        content:
          application/vnd.harborwatch.ids:
            schema: {type: string, format: binary}
      responses:
        '200':
          description: Those that are saved, of the sensors that the token may write as.
          content:
            application/vnd.harborwatch.ids:
              schema: {type: string, format: binary}
        default: {$ref: '#/components/responses/Error'}
  /v1/tracks/{id}:
    get:
      operationId: getTrack
      summary: A track's newest update, with its trail across cells and merges
      description: >-
        A trail gets a point when the track has moved about 25 m, at most every 2 s, or at the first report after 20 s,
        so it can end just short of the newest update. Late reports can correct its last minute. The status is 404 for a
        track that changed shard while hidden, and ended so, under 0.4.0 or earlier.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: from, in: query, description: 'Default: an hour before `to`.', schema: {$ref: '#/components/schemas/Time'}}
        - {name: to, in: query, description: "Default: the track's time.", schema: {$ref: '#/components/schemas/Time'}}
      responses:
        '200':
          description: The trail covers the last 24 hours of the span at most.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: '#/components/schemas/Update'
                  - type: object
                    required: [trail, merged_from, sensors]
                    properties:
                      trail: {$ref: '#/components/schemas/Points'}
                      identities: {$ref: '#/components/schemas/Identities'}
                      trail_from: {type: integer, format: int64, description: The start of the span that the trail covers.}
                      more: {type: boolean, description: "Over 100 tracks were merged into it, and the rest are left out."}
                      merged_from: {type: array, items: {type: string}}
                      sensors:
                        type: array
                        items:
                          type: object
                          required: [sensor, reports, last]
                          properties:
                            sensor: {type: string}
                            reports: {type: integer}
                            last: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Error'}
  /v1/history:
    get:
      operationId: playBack
      summary: The tracks that were in a box during a span of time
      description: >-
        Each track is as it was at the reply's `to`, but may have a later `version`, and a first name that was heard
        later. A track that passed through the box between two points is listed if they are at most 380 s apart.
        `frozen` has the last 500 such times, from 0.10.0 on. Beyond the last twenty of each identity, the cluster keeps
        about 150,000 former names. A gap lasts up to 32 minutes longer here than among the observations, since a silent
        track is played back from an earlier minute.
      parameters:
        - {name: bbox, in: query, description: 'west,south,east,north; else the world.', schema: {type: string}}
        - {name: identity, in: query, description: Only the points that had it. May be repeated. Up to a thousand of its tracks are followed in a quarter of an hour., schema: {type: array, items: {type: string}}}
        - {name: name, in: query, description: 'The same, for the identities with this name or callsign.', schema: {type: string}}
        - {name: from, in: query, description: Needed without identity or name., schema: {$ref: '#/components/schemas/Time'}}
        - {name: to, in: query, description: Needed without identity or name., schema: {$ref: '#/components/schemas/Time'}}
        - name: step_ms
          in: query
          description: A track has at most one point in each step.
          schema: {type: integer, minimum: 1, maximum: 86400000, default: 1000}
      responses:
        '200':
          description: About 500,000 points at most.
          content:
            application/json:
              schema:
                type: object
                required: [oldest, newest, from, to, step_ms, tracks]
                properties:
                  oldest: {type: integer, format: int64, description: 'Nothing is missing from this time on, except from a backup to its restore.'}
                  gaps: {$ref: '#/components/schemas/Gaps'}
                  frozen:
                    description: When some of the box was not being updated, or was closed for overload or full disks, for 5 s or more.
                    type: array
                    items: {$ref: '#/components/schemas/Period'}
                  newest: {type: integer, format: int64}
                  from: {type: integer, format: int64}
                  to: {type: integer, format: int64}
                  step_ms: {type: integer}
                  next: {type: integer, format: int64, description: 'If cut short, the `from` of the rest.'}
                  tracks:
                    type: array
                    items:
                      allOf:
                        - $ref: '#/components/schemas/Update'
                        - type: object
                          required: [points]
                          properties:
                            points: {$ref: '#/components/schemas/Points'}
                            before: {$ref: '#/components/schemas/Point'}
                            after: {$ref: '#/components/schemas/Point'}
                            exits:
                              description: Its first point outside the box, each time that it left.
                              type: array
                              items: {$ref: '#/components/schemas/Point'}
                            identities: {$ref: '#/components/schemas/Identities'}
                            former_names:
                              description: If the identity was renamed in the period, what it was called up to each `to`.
                              type: array
                              items:
                                type: object
                                required: [to]
                                properties: {to: {type: integer, format: int64}, name: {type: string}, callsign: {type: string}}
                            shown:
                              description: When the track was on the screens, with its last position in the box.
                              type: array
                              items: {$ref: '#/components/schemas/Period'}
                            present:
                              description: >-
                                When it was in the box. Between two points up to 380 s apart, it is on the straight line from one to the
                                other. Otherwise it waits at its last, for as long as it was shown.
                              type: array
                              items: {$ref: '#/components/schemas/Period'}
                            waits:
                              description: The parts of `present` in which it waits at its last point.
                              type: array
                              items: {$ref: '#/components/schemas/Period'}
                            unconfirmed_during:
                              description: The parts of `shown` and `present` in which it was unconfirmed, or off the screens.
                              type: array
                              items: {$ref: '#/components/schemas/Period'}
                            crossings:
                              description: The legs by which it came, went or passed through, and when each was in the box.
                              type: array
                              items:
                                type: object
                                required: [from, to, points]
                                properties:
                                  from: {type: integer, format: int64}
                                  to: {type: integer, format: int64}
                                  points: {$ref: '#/components/schemas/Points'}
                            emergencies:
                              description: When it was in distress there. In history from before 0.7.0, each end may be a minute out.
                              type: array
                              items:
                                type: object
                                required: [emergency, from, to]
                                properties:
                                  emergency: {type: string}
                                  from: {type: integer, format: int64}
                                  to: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Error'}
  /v1/sensors:
    get:
      operationId: listSensors
      summary: The health of each sensor that is remembered, over all nodes
      responses:
        '200':
          description: Sorted by name.
          content:
            application/json:
              schema:
                type: object
                required: [time, missing_nodes, sensors]
                properties:
                  time: {type: integer, format: int64}
                  missing_nodes: {type: array, items: {type: integer}}
                  more: {type: boolean, description: A node has had no room for all sensors. Those with the fewest reports are left out.}
                  sensors: {type: array, items: {$ref: '#/components/schemas/Sensor'}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: changeSensor
      summary: Mutes, unmutes or forgets a sensor
      requestBody:
        required: true
        content:
          application/json:
            example: {sensor: radar-07, action: mute}
            schema:
              type: object
              required: [sensor, action]
              properties:
                sensor: {type: string, minLength: 1, maxLength: 128}
                action: {type: string, enum: [mute, unmute, forget]}
      responses:
        '200':
          description: The change is durable, and reaches every node within about a second.
          content: {application/json: {schema: {type: object, properties: {sensor: {type: string}, muted: {type: boolean}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/whoami:
    get:
      operationId: getOwnToken
      summary: What the caller's token may do
      responses:
        '200': {$ref: '#/components/responses/Token'}
        default: {$ref: '#/components/responses/Error'}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: The tokens that have not been revoked, expired ones included
      responses:
        '200':
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties: {tokens: {type: array, items: {$ref: '#/components/schemas/Token'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: issueToken
      summary: Issues a token
      requestBody:
        required: true
        content:
          application/json:
            example: {name: North cape, role: sensor, sensors: ['cape*']}
            schema:
              type: object
              required: [name, role]
              properties:
                name: {type: string, minLength: 1, maxLength: 128}
                role: {type: string, enum: [sensor, partner, officer, supervisor, backup, admin]}
                sensors: {type: array, items: {type: string}, description: 'Names, or prefixes that end in `*`.'}
                area: {type: string, description: 'For a partner: west,south,east,north.'}
                expires_in_s: {type: integer, minimum: 1, maximum: 2147483647, description: Without it the token works until it is revoked.}
      responses:
        '201': {$ref: '#/components/responses/Token'}
        default: {$ref: '#/components/responses/Error'}
  /v1/tokens/{id}:
    delete:
      operationId: revokeToken
      summary: Revokes a token, and cuts its open streams
      description: While most nodes cannot be reached, the revocation is saved but not confirmed, and the status is 503.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {$ref: '#/components/responses/Token'}
        default: {$ref: '#/components/responses/Error'}
  /v1/openapi.json:
    get:
      operationId: getDescription
      summary: This description
      responses:
        '200': {description: OpenAPI 3.1., content: {application/json: {schema: {type: object}}}}
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics
      responses:
        '200': {description: Prometheus text., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: '#/components/responses/Error'}
  /healthz:
    get:
      operationId: checkHealth
      summary: Whether the process answers
      responses:
        '200': {$ref: '#/components/responses/Status'}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Whether this node can save observations, and serves its readers in time
      parameters:
        - name: sensors
          in: query
          description: Ask only whether it can save observations.
          schema: {type: boolean, default: false}
        - name: node
          in: query
          description: Ask only whether it has started and is in touch with the others, whatever ails the whole cluster.
          schema: {type: boolean, default: false}
      responses:
        '200': {$ref: '#/components/responses/Status'}
        '503': {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Error:
      description: What went wrong.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
    Status:
      description: It does.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string}
              readers_lag_ms: {type: integer, description: Only from /readyz. How far behind this node's readers are.}
    Token:
      description: The token.
      content:
        application/json:
          schema: {$ref: '#/components/schemas/Token'}
  schemas:
    Gaps:
      description: >-
        The periods that may lack something, if there are several, as after a restore. The first is all
        before what is kept, and the times between them are whole. The time from 35 s before a backup to its restore is listed too.
      type: array
      items: {$ref: '#/components/schemas/Period'}
    Period:
      type: object
      required: [from, to]
      properties: {from: {type: integer, format: int64}, to: {type: integer, format: int64}}
    Time:
      description: Milliseconds, or RFC 3339.
      oneOf: [{type: integer, format: int64, minimum: 0}, {type: string, format: date-time}]
    Observation:
      description: One a line.
      type: object
      required: [sensor, seq, time, lat, lon]
      properties:
        sensor: {type: string, minLength: 1, maxLength: 128}
        seq: {type: integer, format: int64, minimum: 0, maximum: 9007199254740992}
        time: {$ref: '#/components/schemas/Time'}
        lat: {type: number, minimum: -90, maximum: 90}
        lon: {type: number, minimum: -180, maximum: 180}
        err_m: {type: number, minimum: 0, maximum: 1000000}
        err_minor_m: {type: number, minimum: 0, maximum: 1000000}
        err_axis_deg: {type: number, minimum: -360, maximum: 360}
        alt_m: {type: number, minimum: -12000, maximum: 1000000}
        err_alt_m: {type: number, minimum: 0, maximum: 1000000}
        speed_mps: {type: number, minimum: 0, maximum: 10000}
        course_deg: {type: number, minimum: -360, maximum: 360}
        heading_deg: {type: number, minimum: -360, maximum: 360}
        nav_status:
          type: string
          enum: [under_way, at_anchor, not_under_command, restricted_manoeuvrability, constrained_by_draught, moored, aground, fishing, sailing, towing, pushing, beacon_test, distress_cancelled]
        emergency: {type: string, enum: [sart, man_overboard, epirb, squawk_7500, squawk_7600, squawk_7700, distress]}
        signal_age_ms: {type: integer, minimum: 0, maximum: 3600000, description: 'How long before `time` the call in `emergency`, or its cancellation, was made.'}
        bearing_deg: {type: number, minimum: -360, maximum: 360, description: 'Makes the report a true bearing, taken from `lat` and `lon`.'}
        err_deg: {type: number, minimum: 0, maximum: 90, description: One standard deviation of that bearing.}
        to_bow_m: {type: number, minimum: 0, maximum: 1022, description: 'From the reported position to the bow, as in AIS. Kept in whole metres, up to 511. Zero means that the place of the antenna is unknown.'}
        to_stern_m: {type: number, minimum: 0, maximum: 1022, description: 'Kept up to 511.'}
        to_port_m: {type: number, minimum: 0, maximum: 1022, description: 'Kept up to 63.'}
        to_starboard_m: {type: number, minimum: 0, maximum: 1022, description: 'Kept up to 63.'}
        scan: {type: integer, format: int64, minimum: 0, maximum: 9007199254740992}
        kind: {type: string, enum: [vessel, aircraft, drone]}
        identity: {type: string, maxLength: 128}
    Point:
      description: Time, lat, lon, speed_mps, course_deg, and alt_m or null.
      type: array
      minItems: 6
      items: {type: [number, 'null']}
    Points:
      description: Oldest first.
      type: array
      items: {$ref: '#/components/schemas/Point'}
    Identities:
      description: The identity of the points from one time to another, both included. Other points had none.
      type: array
      items:
        type: object
        required: [identity, from, to]
        properties:
          identity: {type: string}
          from: {type: integer, format: int64}
          to: {type: integer, format: int64}
    Token:
      type: object
      required: [id, name, role, sensors]
      properties:
        id: {type: string}
        name: {type: string}
        role: {type: string, enum: [sensor, partner, officer, supervisor, backup, admin]}
        sensors: {type: array, items: {type: string}}
        issued_at: {type: integer, format: int64}
        area: {type: string, description: A partner's.}
        sectors: {type: array, items: {type: string}, description: Absent if it may hold any.}
        session: {type: boolean, description: Present if a person got it by signing in.}
        expires_at: {type: integer, format: int64, description: Absent if it never does.}
        token: {type: string, description: Only in the reply that issues it.}
        now: {type: integer, format: int64, description: 'Only from `/v1/whoami`. The time by the cluster''s clock, or by the node''s own if that is earlier. It is absent while the node does not know the cluster''s.'}
        unconfirmed_nodes:
          description: Only in the reply that revokes it. The nodes that have not said that they know.
          type: array
          items: {type: integer}
        may_still_work:
          description: Only in the reply that revokes it. False if those nodes are dead, or too few to serve by themselves.
          type: boolean
    Sensor:
      type: object
      required: [sensor, rate, received, refused]
      properties:
        sensor: {type: string}
        rate: {type: number, description: 'Reports a second, over about the last 10 s.'}
        lateness_ms: {type: integer, description: The mean age of those reports on arrival.}
        last_heard: {type: integer, format: int64}
        silent_ms: {type: integer, format: int64}
        received: {type: integer, format: int64}
        refused: {type: object, description: Counts by reason., additionalProperties: {type: integer, format: int64}}
        last_refusal: {type: string}
        last_refused_at: {type: integer, format: int64}
        clock_offset_ms: {type: number}
        range_bias_m: {type: number}
        bearing_bias_deg: {type: number}
        silent_after_ms: {type: integer, format: int64, description: The silence that counts as a fault for this sensor.}
        faults: {type: array, items: {type: string, enum: [silent, delayed, bias_changed]}}
        muted: {type: boolean}
