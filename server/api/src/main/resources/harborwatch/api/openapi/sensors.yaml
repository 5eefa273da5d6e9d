paths:
  /v1/bearings:
    get:
      operationId: listBearings
      summary: Each sensor's last 16 bearings of the last two minutes, as far as any running node has them
      responses:
        '200':
          description: The newest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  more: {type: boolean, description: "Some are left out: a sensor had over 16, or over 500 sensors had any."}
                  bearings: {type: array, items: {$ref: '#/components/schemas/Observation'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/traffic:
    get:
      operationId: getTraffic
      summary: Whether any sensor reports to this cluster. A sender asks before it replays a recording.
      responses:
        '200':
          description: '`silent_ms` is the time since the last report of any sensor. It is absent if none is known.'
          content:
            application/json:
              schema: {type: object, properties: {silent_ms: {type: integer, format: int64}}}
              example: {silent_ms: 250}
        default: {$ref: '#/components/responses/Error'}
  /v1/feeds:
    get:
      operationId: listFeeds
      summary: Each feed's last word on itself and its sources
      responses:
        '200':
          description: By name. The figures of a feed that is `missing` are those of its last report.
          content:
            application/json:
              schema:
                type: object
                required: [feeds]
                properties:
                  feeds:
                    type: array
                    items:
                      allOf:
                        - {$ref: '#/components/schemas/FeedReport'}
                        - type: object
                          properties:
                            silent_ms: {type: integer, format: int64, description: The age of its last report.}
                            missing: {type: boolean, description: That is over 20 s.}
                            muted: {type: boolean, description: It raises no alerts.}
              example:
                feeds:
                  - feed: feed:North cape/mast
                    saved: 1200
                    waiting: 0
                    refused: 0
                    silent_ms: 2100
                    missing: false
                    muted: false
                    sources: [{source: 'tcp://receiver:10110', reports: 1200, undecodable: 2, silent_ms: 300, sensors: [cape]}]
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: reportFeed
      summary: A feed tells how it fares, every 5 s. From then on it is missed if it stops, until it reports no sources. It needs level 4.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/FeedReport'}
            example: {feed: mast, sources: [{source: 'tcp://receiver:10110', silent_ms: 52000, fault: disconnected, fault_ms: 52000}]}
      responses:
        '200':
          description: Its whole name, which begins with its token's.
          content: {application/json: {schema: {type: object, properties: {feed: {type: string}}}, example: {feed: 'feed:North cape/mast'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/late-positions:
    post:
      operationId: sendLatePositions
      summary: Stores positions that are up to a day old, and moves no track
      parameters:
        - {name: partial, in: query, description: A shard that is down or busy fails only its own lines., schema: {type: boolean, default: false}}
        - {name: Harbor-Resent, in: header, schema: {type: string}, description: These were sent as observations before. Those that were saved then are not stored again. None becomes a last known position.}
      requestBody:
        required: true
        description: Up to 1 MiB of lines, each with an identity.
        content: {application/x-ndjson: {schema: {$ref: '#/components/schemas/Observation'}}}
      responses:
        '200': {description: 'As for observations. With `partial`, `again` lists any lines that may not be stored, and must be sent again.', content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/last-known:
    get:
      operationId: listLastKnown
      summary: The newest late position of each craft that has no fresher track nearby
      parameters:
        - {name: bbox, in: query, description: 'west,south,east,north', schema: {type: string}}
      responses:
        '200':
          description: By identity.
          content:
            application/json:
              schema:
                type: object
                properties:
                  more: {type: boolean, description: "The cluster keeps 20,000 and has no room for more, so some may be left out."}
                  dropped_until:
                    description: With `more`. Only positions up to this time are left out, and `/v1/observations` has them.
                    type: integer
                    format: int64
                  positions:
                    type: array
                    items:
                      type: object
                      required: [identity, time, lat, lon]
                      properties:
                        identity: {type: string}
                        name: {type: string}
                        time: {type: integer, format: int64}
                        lat: {type: number}
                        lon: {type: number}
                        speed_mps: {type: number}
                        course_deg: {type: number}
        default: {$ref: '#/components/responses/Error'}
components:
  schemas:
    FeedReport:
      type: object
      required: [feed, sources]
      properties:
        feed: {type: string, description: 'As posted, 1 to 48 letters, digits, dots or dashes.'}
        saved: {type: integer, format: int64, description: 'Reports since the feed started, as are the other counts.'}
        waiting: {type: integer, format: int64}
        refused: {type: integer, format: int64}
        sources:
          type: array
          maxItems: 100
          items:
            type: object
            required: [source]
            properties:
              source: {type: string, maxLength: 128}
              reports: {type: integer, format: int64}
              undecodable: {type: integer, format: int64}
              silent_ms: {type: integer, format: int64, description: Since anything came from it.}
              sensors: {type: array, items: {type: string}, description: Those whose reports it has carried.}
              fault: {type: string, enum: [disconnected, undecodable, silent]}
              fault_ms: {type: integer, format: int64, description: 'With a fault, since it gave anything of use. An alert comes at 45 s.'}
