paths:
  /v1/names:
    post:
      operationId: putNames
      summary: Names and callsigns, to be shown with the tracks that have these identities
      description: >-
        A part that is left out stays as it was, and so does one that another token holds, unless the caller is an admin.
        The body may have up to 64 KB.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [names]
              properties:
                names:
                  type: array
                  items:
                    type: object
                    required: [identity]
                    properties:
                      identity: {type: string, maxLength: 128}
                      name: {type: [string, 'null'], maxLength: 64}
                      callsign: {type: [string, 'null'], maxLength: 64}
      responses:
        '200':
          description: All that are not listed as refused are durable.
          content:
            application/json:
              schema:
                type: object
                required: [saved, refused]
                properties:
                  saved: {type: integer}
                  refused:
                    type: array
                    items:
                      type: object
                      required: [identity, reason, detail]
                      properties:
                        identity: {type: string}
                        reason: {type: string, enum: [forbidden]}
                        detail: {type: string}
        default: {$ref: '#/components/responses/Error'}
  /v1/cot:
    get:
      operationId: streamCursorOnTarget
      summary: The live tracks as Cursor-on-Target events, endlessly
      description: Each round has the tracks that changed or would soon go stale, removals, and a ping.
      parameters:
        - {name: bbox, in: query, description: 'west,south,east,north; else the world.', schema: {type: string}}
        - name: interval_s
          in: query
          description: The pause between rounds.
          schema: {type: integer, minimum: 1, maximum: 10, default: 5}
      responses:
        '200':
          description: One XML event a line.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc:
    get:
      operationId: getOgcLandingPage
      summary: The landing page of OGC API Features
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/conformance:
    get:
      operationId: getOgcConformance
      summary: The conformance classes
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections:
    get:
      operationId: getOgcCollections
      summary: The one collection, in a list
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks:
    get:
      operationId: getOgcCollection
      summary: The collection of live tracks, with its extent
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks/schema.xsd:
    get:
      operationId: getOgcSchema
      summary: The types of a feature's properties
      responses:
        '200':
          description: As the standard defines it.
          content: {application/xml: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks/items:
    get:
      operationId: getOgcFeatures
      summary: A page of live tracks, in order of id
      parameters:
        - {name: bbox, in: query, description: 'west,south,east,north; else the world.', schema: {type: string}}
        - {name: datetime, in: query, description: "A time or interval for a track's time.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: after, in: query, description: From the next link., schema: {type: string}}
        - {name: snapshot, in: query, description: From the next link., schema: {type: string}}
        - {name: f, in: query, description: Ignored; the reply is GeoJSON., schema: {type: string}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/geo+json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks/items/{id}:
    get:
      operationId: getOgcFeature
      summary: One live track
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/geo+json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
