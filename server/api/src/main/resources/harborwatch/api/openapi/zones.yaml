paths:
  /v1/zones:
    get:
      operationId: listZones
      summary: All zones, as they were put
      parameters:
        - {name: bbox, in: query, description: 'Only those near west,south,east,north.', schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000}}
      responses:
        '200': {description: By id., content: {application/json: {schema: {$ref: '#/components/schemas/Zones'}}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: importZones
      summary: Puts all the features of a collection, each under its `id`, or none of them
      parameters:
        - {name: If-None-Match, in: header, description: 'With `*`, the answer is 412 if this would replace another.', schema: {type: string}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Zones'}}}}
      responses:
        '200': {description: Every later observation is judged by them., content: {application/json: {schema: {$ref: '#/components/schemas/SavedOrders'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/zones/preview:
    post:
      operationId: previewZone
      summary: Estimates how many alerts a zone would have raised, from the stored trails. It saves nothing.
      parameters:
        - {name: from, in: query, description: 'An hour before `to` by default, and six at most.', schema: {type: string}}
        - {name: to, in: query, description: Now by default., schema: {type: string}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Zone'}}}}
      responses:
        '200':
          description: For the span that was covered, which is shorter if there is too much traffic.
          content:
            application/json:
              schema:
                type: object
                required: [from, to, gaps, rules]
                properties:
                  from: {type: integer, format: int64}
                  to: {type: integer, format: int64}
                  gaps: {type: array, description: Periods that may lack some tracks., items: {type: object}}
                  rules:
                    type: array
                    description: In the zone's order. Dark and spoof have no count.
                    items: {type: object, properties: {'on': {type: string}, alerts: {type: integer}}}
                  unknown_keys: {$ref: '#/components/schemas/UnknownKeys'}
        default: {$ref: '#/components/responses/Error'}
  /v1/zones/{zone}:
    get:
      operationId: getZone
      summary: One zone
      parameters:
        - {name: zone, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: As it was put., headers: {ETag: {schema: {type: string}}}, content: {application/json: {schema: {$ref: '#/components/schemas/Zone'}}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putZone
      summary: Adds or replaces a zone. It is safe to repeat.
      parameters:
        - {name: zone, in: path, required: true, schema: {type: string, maxLength: 128}}
        - {name: conditional, in: query, deprecated: true, description: It has no effect., schema: {type: boolean}}
        - {name: If-Match, in: header, description: 'The `ETag` that was read. If it has changed since, the answer is 412.', schema: {type: string}}
        - {name: If-None-Match, in: header, description: 'With `*`, the answer is 412 if this would replace another.', schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            example:
              type: Feature
              geometry: {type: LineString, coordinates: [[23.20, 39.10], [23.31, 39.16]]}
              properties: {name: North cable, radius_m: 500, rules: [{'on': dwell, after_s: 120, under_mps: 1.5, kinds: [vessel]}]}
            schema: {$ref: '#/components/schemas/Zone'}
      responses:
        '200': {description: Every later observation is judged by it., content: {application/json: {schema: {$ref: '#/components/schemas/SavedOrders'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteZone
      summary: Removes a zone, and makes its alerts inactive. It is safe to repeat.
      parameters:
        - {name: zone, in: path, required: true, schema: {type: string}}
        - {name: conditional, in: query, deprecated: true, description: It has no effect., schema: {type: boolean}}
        - {name: If-Match, in: header, description: 'The `ETag` that was read. If it has changed since, the answer is 412.', schema: {type: string}}
      responses:
        '200': {description: There is no such zone now., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/watchlists:
    get:
      operationId: listWatchLists
      summary: All watch lists
      responses:
        '200':
          description: By id.
          content:
            application/json:
              schema:
                type: object
                required: [watchlists]
                properties: {watchlists: {type: array, items: {$ref: '#/components/schemas/WatchList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/watchlists/{list}:
    get:
      operationId: getWatchList
      summary: One watch list
      parameters:
        - {name: list, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: As it was put., headers: {ETag: {schema: {type: string}}}, content: {application/json: {schema: {$ref: '#/components/schemas/WatchList'}}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putWatchList
      summary: Adds or replaces a watch list. It is safe to repeat.
      parameters:
        - {name: list, in: path, required: true, schema: {type: string, maxLength: 128}}
        - {name: conditional, in: query, deprecated: true, description: It has no effect., schema: {type: boolean}}
        - {name: If-Match, in: header, description: 'The `ETag` that was read. If it has changed since, the answer is 412.', schema: {type: string}}
        - {name: If-None-Match, in: header, description: 'With `*`, the answer is 412 if this would replace another.', schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            example: {name: Detained, priority: alarm, entries: [{identity: 'mmsi:240000123', reason: Must not leave port}]}
            schema: {$ref: '#/components/schemas/WatchList'}
      responses:
        '200': {description: Every later observation is judged by it., content: {application/json: {schema: {$ref: '#/components/schemas/SavedOrders'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteWatchList
      summary: Removes a watch list, and makes its alerts inactive. It is safe to repeat.
      parameters:
        - {name: list, in: path, required: true, schema: {type: string}}
        - {name: conditional, in: query, deprecated: true, description: It has no effect., schema: {type: boolean}}
        - {name: If-Match, in: header, description: 'The `ETag` that was read. If it has changed since, the answer is 412.', schema: {type: string}}
      responses:
        '200': {description: There is no such list now., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
components:
  schemas:
    SavedOrders:
      type: object
      required: [saved]
      properties: {saved: {type: integer}, unknown_keys: {$ref: '#/components/schemas/UnknownKeys'}}
    UnknownKeys:
      type: array
      description: The keys of the zones that have no effect, such as `properties.rule`. Absent if there are none.
      items: {type: string}
    Zones:
      type: object
      required: [type, features]
      properties:
        type: {type: string, enum: [FeatureCollection]}
        more: {type: boolean, description: The limit has cut it short.}
        features: {type: array, items: {$ref: '#/components/schemas/Zone'}}
    Zone:
      type: object
      required: [type, geometry]
      properties:
        type: {type: string, enum: [Feature]}
        id: {type: string}
        geometry:
          type: object
          required: [type, coordinates]
          properties:
            type: {type: string, enum: [Polygon, MultiPolygon, LineString, Point]}
            coordinates: {type: array, items: {}}
        properties:
          type: object
          description: Any others are kept, and named in the reply.
          additionalProperties: true
          properties:
            name: {type: string}
            radius_m: {type: number, description: A Point needs it. A LineString without it can only be crossed.}
            min_alt_m: {type: number, description: 'A vessel is at 0 m, and anything else of unknown altitude counts as within. A track has clearly left by 30 m.'}
            max_alt_m: {type: number}
            schedule: {$ref: '#/components/schemas/ZoneSchedule'}
            no_new_tracks:
              description: >-
                Makes the zone a mask. Plots inside are saved, but bring no new track to the screen. A list limits that to some
                sensors, and a name that ends in `*` is a prefix. It needs level 4.
              oneOf: [{type: boolean}, {type: array, minItems: 1, maxItems: 100, items: {type: string}}]
              examples: [true, [radar-north, 'radar-pier*']]
            rules: {type: array, maxItems: 100, items: {$ref: '#/components/schemas/ZoneRule'}}
    ZoneSchedule:
      type: object
      additionalProperties: false
      properties:
        starts: {type: integer, format: int64}
        ends: {type: integer, format: int64}
        days: {type: array, items: {type: string, enum: [mon, tue, wed, thu, fri, sat, sun]}}
        from: {type: string, description: 'A time of day, such as 22:00.'}
        to: {type: string, description: 'If it is not after `from`, it is on the next day.'}
        time_zone: {type: string, default: UTC}
    ZoneRule:
      type: object
      required: ['on']
      additionalProperties: false
      properties:
        'on': {type: string, enum: [enter, exit, cross, dwell, drag, collision, dark, spoof, meet, loiter]}
        kinds: {type: array, description: 'A track of unknown kind counts as any that its speed, altitude and identity allow.', items: {type: string, enum: [vessel, aircraft, drone]}}
        except: {type: array, description: 'Identities, but no IMO numbers.', items: {type: string}}
        priority: {type: string, enum: [emergency, alarm, warning, caution]}
        after_s: {type: number, description: How long the condition must last first.}
        under_mps: {type: number, description: For dwell and meet.}
        over_mps: {type: number, description: For dwell.}
        swing_m: {type: number, description: For drag.}
        cpa_m:
          type: number
          description: >-
            For collision, which needs a closing speed above 0.5 m/s and the tracks' noise, and altitudes within 30 m near
            the surface or 150 m from 600 m up, at their present rates of climb.
            Without it, the limit is 30 m, half the longer hull, and what the slower
            ship sails in 10 s; the danger must last 10 s; and a tug or pilot may come alongside at 3 m/s.
            For an aircraft and another craft in the air, it is 30 m and what the slower aircraft flies in 10 s, up to 1,200 m.
        tcpa_s: {type: number, description: For collision.}
        within_m: {type: number, description: For meet and loiter.}
    WatchList:
      type: object
      additionalProperties: false
      properties:
        id: {type: string}
        name: {type: string}
        priority: {type: string, enum: [emergency, alarm, warning, caution]}
        entries:
          type: array
          maxItems: 20000
          items:
            type: object
            required: [identity]
            additionalProperties: false
            properties:
              identity: {type: string}
              reason: {type: string, maxLength: 1000, description: It becomes the alert's text.}
              until: {type: integer, format: int64}
