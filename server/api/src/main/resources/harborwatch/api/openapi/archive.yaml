paths:
  /v1/holds:
    get:
      operationId: listHolds
      summary: The areas and periods that the archive keeps past its retention
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Holds'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/holds/{id}:
    put:
      operationId: placeHold
      summary: Places a hold, or changes it. Status 409 if the cluster has no archive
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            example: {bbox: [23.1, 39.0, 23.3, 39.2], from: 1714554000000, to: 1714557600000, note: Collision off the north mole}
            schema:
              type: object
              required: [bbox, from, to]
              additionalProperties: false
              properties:
                bbox: {$ref: '#/components/schemas/HeldBox'}
                from: {type: integer, format: int64}
                to: {type: integer, format: int64}
                note: {type: string, maxLength: 200}
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Holds'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: releaseHold
      summary: Releases a hold. What only it has kept is deleted within minutes
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Holds'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/incident:
    get:
      operationId: exportIncident
      summary: An area's observations, trails, alerts, actions and names of up to seven days, with checksums and a player
      parameters:
        - {name: bbox, in: query, schema: {type: string}}
        - {name: from, in: query, required: true, schema: {type: string}}
        - {name: to, in: query, required: true, schema: {type: string}}
      responses:
        '200': {description: A failure after its start breaks the connection., content: {application/zip: {}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/passages:
    post:
      operationId: findPassages
      summary: The tracks that were in a shape or crossed it, by their trails
      parameters:
        - {name: from, in: query, required: true, schema: {type: string}}
        - {name: to, in: query, required: true, schema: {type: string}}
        - {name: under_mps, in: query, schema: {type: number}}
        - {name: over_mps, in: query, schema: {type: number}}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, description: A Feature as for a zone. Its rules and schedule are ignored.}}}
      responses:
        '200':
          description: One row for each track. If there is `next`, ask again with that as `from`.
          content:
            application/json:
              schema:
                type: object
                required: [from, to, gaps, passages]
                properties:
                  from: {type: integer, format: int64}
                  to: {type: integer, format: int64}
                  next: {type: integer, format: int64}
                  gaps: {type: array, items: {type: object}}
                  passages:
                    type: array
                    items:
                      type: object
                      required: [track, first, last, lat, lon, least_speed_mps]
                      properties:
                        track: {type: string}
                        kind: {type: string}
                        identity: {type: string}
                        name: {type: string}
                        first: {type: integer, format: int64, description: "When it came in or crossed, on its way between two points."}
                        last: {type: integer, format: int64, description: When it last left.}
                        lat: {type: number, description: At `first`.}
                        lon: {type: number}
                        least_speed_mps: {type: number}
        default: {$ref: '#/components/responses/Error'}
components:
  schemas:
    HeldBox: {type: array, minItems: 4, maxItems: 4, items: {type: number}, description: 'West, south, east and north.'}
    Holds:
      type: object
      required: [holds]
      properties:
        holds:
          type: array
          items:
            type: object
            required: [id, bbox, from, to, by, placed]
            properties:
              id: {type: string}
              bbox: {$ref: '#/components/schemas/HeldBox'}
              from: {type: integer, format: int64}
              to: {type: integer, format: int64}
              note: {type: string}
              by: {type: string}
              placed: {type: integer, format: int64}
              sensor: {type: string, description: Whose share of the room a hold of distress takes.}
              shared: {type: boolean, description: It also covers calls that had no room for holds of their own.}
    Archive:
      description: As the node last saw it. Absent if it has none.
      type: object
      required: [url, observations, trails, observations_last_ms, trails_last_ms, is_in_doubt, damaged]
      properties:
        url: {type: string}
        observations: {$ref: '#/components/schemas/Archived'}
        trails: {$ref: '#/components/schemas/Archived'}
        observations_last_ms: {type: integer, format: int64}
        trails_last_ms: {type: integer, format: int64}
        problem: {type: string}
        is_in_doubt: {type: boolean, description: 'The problem may yet pass, or it is too early to say that there is none.'}
        damaged: {type: array, items: {type: string}}
    Archived:
      type: object
      required: [through, bytes, gaps]
      properties:
        from: {type: integer, format: int64, description: Absent while there is nothing.}
        through: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
        gaps:
          type: array
          items: {type: object, required: [from, to], properties: {from: {type: integer, format: int64}, to: {type: integer, format: int64}}}
