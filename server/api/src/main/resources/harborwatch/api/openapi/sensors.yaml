paths:
  /v1/bearings:
    get:
      operationId: listBearings
      summary: Each sensor's last 16 bearings of the last two minutes, or since the node started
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
  /v1/late-positions:
    post:
      operationId: sendLatePositions
      summary: Stores positions that are up to a day old, and moves no track
      parameters:
        - {name: partial, in: query, description: A shard that is down or busy fails only its own lines., schema: {type: boolean, default: false}}
        - {name: Harbor-Resent, in: header, schema: {type: string}, description: These were sent as observations before. Those that were saved then are not stored again.}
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
