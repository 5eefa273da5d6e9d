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
            example: {names: [{identity: 'mmsi:240000123', name: ARGO, callsign: SVAB7, length_m: 112}]}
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
                      ship_type: {type: integer, minimum: 0, maximum: 255, description: The AIS code. It is kept or replaced together with the next two.}
                      length_m: {type: number, minimum: 0, maximum: 1022}
                      beam_m: {type: number, minimum: 0, maximum: 1022}
                      imo: {type: integer, minimum: 0, maximum: 9999999}
                      draught_m: {type: number, minimum: 0, maximum: 100}
                      eta: {type: [string, 'null'], description: 'In UTC, as in 03-15 14:30. Beside another part of the voyage, null clears it.'}
                      eta_day: {type: string, description: 'In place of `eta`, if that has no hour, as in 03-15.'}
                      no_voyage: {type: boolean, description: 'The ship states none, so its ETA and destination go.'}
                      destination: {type: [string, 'null'], maxLength: 64, description: Null clears it as it does `eta`.}
                      age_ms: {type: integer, format: int64, minimum: 0, description: How long ago this was heard. It replaces nothing that was heard since.}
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
                  unknown_keys: {type: array, maxItems: 20, items: {type: string}, description: Keys that have no effect.}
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
      summary: The live and unconfirmed tracks as Cursor-on-Target events, endlessly
      description: Each round has the tracks that changed or would soon go stale, removals, and a ping.
      parameters:
        - {name: bbox, in: query, description: 'west,south,east,north; else the world.', schema: {type: string}}
        - name: interval_s
          in: query
          description: The pause between rounds.
          schema: {type: integer, minimum: 1, maximum: 10, default: 5}
        - name: casualties
          in: query
          description: The tracks whose 911 alerts an earlier connection sent, with commas between. Each is cancelled once it is over.
          schema: {type: string}
      responses:
        '200':
          description: One XML event a line.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc:
    get:
      operationId: getOgcLandingPage
      summary: The landing page of OGC API Features
      parameters:
        - {name: f, in: query, description: The reply is always JSON., schema: {type: string, enum: [json, geojson]}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/conformance:
    get:
      operationId: getOgcConformance
      summary: The conformance classes
      parameters:
        - {name: f, in: query, description: The reply is always JSON., schema: {type: string, enum: [json, geojson]}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections:
    get:
      operationId: getOgcCollections
      summary: The one collection, in a list
      parameters:
        - {name: f, in: query, description: The reply is always JSON., schema: {type: string, enum: [json, geojson]}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks:
    get:
      operationId: getOgcCollection
      summary: The collection of live and unconfirmed tracks, with its extent
      parameters:
        - {name: f, in: query, description: The reply is always JSON., schema: {type: string, enum: [json, geojson]}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks/schema.xsd:
    get:
      operationId: getOgcSchema
      summary: The types of a feature's properties
      parameters:
        - {name: f, in: query, description: The reply is always JSON., schema: {type: string, enum: [json, geojson]}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/xml: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks/items:
    get:
      operationId: getOgcFeatures
      summary: A page of live and unconfirmed tracks, in order of id
      parameters:
        - name: bbox
          in: query
          description: West, south, east and north, with or without an altitude after the second and the fourth; else the world.
          style: form
          explode: false
          schema: {type: array, items: {type: number}, oneOf: [{minItems: 4, maxItems: 4}, {minItems: 6, maxItems: 6}]}
        - {name: datetime, in: query, style: form, explode: false, description: "A time or interval for a track's time.", schema: {type: string}}
        - {name: limit, in: query, style: form, explode: false, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: after, in: query, description: From the next link., schema: {type: string}}
        - {name: snapshot, in: query, description: From the next link., schema: {type: string}}
        - {name: unconfirmed, in: query, description: Only those tracks or only live ones; else both., schema: {type: boolean}}
        - {name: f, in: query, description: The reply is always JSON., schema: {type: string, enum: [json, geojson]}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/geo+json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ogc/collections/tracks/items/{id}:
    get:
      operationId: getOgcFeature
      summary: One track
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: f, in: query, description: The reply is always JSON., schema: {type: string, enum: [json, geojson]}}
      responses:
        '200':
          description: As the standard defines it.
          content: {application/geo+json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
