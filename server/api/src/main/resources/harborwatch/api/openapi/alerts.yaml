paths:
  /v1/alerts:
    get:
      operationId: listAlerts
      summary: The alerts that are not closed, never older than anything that a client has seen
      parameters:
        - {name: from, in: query, description: 'With `to`, gives all that were open in that span, closed ones too.', schema: {type: string}}
        - {name: to, in: query, description: Milliseconds or RFC 3339., schema: {type: string}}
        - {name: parts, in: query, description: 'Divides the alerts by their ids into so many lists of about equal length, since a span''s list holds at most 50,000.', schema: {type: integer, minimum: 1, maximum: 10000}}
        - {name: part, in: query, description: 'Which of those to give, from 1.', schema: {type: integer, minimum: 1}}
      responses:
        '200':
          description: By priority, then the unacknowledged first, then the oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [alerts, cursor, missing_shards, last_known]
                properties:
                  alerts: {type: array, items: {$ref: '#/components/schemas/Alert'}}
                  cursor: {type: string, description: From which the stream goes on.}
                  missing_shards: {type: array, description: Their alerts are left out., items: {type: integer}}
                  gaps:
                    type: array
                    description: The parts of the span that may lack closed alerts. Absent if there are none.
                    items: {type: object, required: [from, to], properties: {from: {type: integer, format: int64}, to: {type: integer, format: int64}}}
                  last_known:
                    type: array
                    description: What this node last knew of the alerts that are left out. These may be old.
                    items: {$ref: '#/components/schemas/Alert'}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: handleAlerts
      summary: Does to up to 100 alerts what `handleAlert` does to one
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [action, versions]
              additionalProperties: false
              properties:
                action: {type: string, enum: [acknowledge, close, note, shelve]}
                versions: {type: object, description: 'By id, the one that was seen.', additionalProperties: {type: integer, format: int64}}
                note: {type: string, maxLength: 1000}
                for_s: {type: integer, minimum: 0, maximum: 43200}
      responses:
        '200':
          description: Each alert is either as it is after the action, or refused with a reason.
          content:
            application/json:
              schema:
                type: object
                required: [alerts, refused]
                properties:
                  alerts: {type: array, items: {$ref: '#/components/schemas/Alert'}}
                  refused: {type: object, additionalProperties: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/alerts/stream:
    get:
      operationId: streamAlerts
      summary: Every version of every alert, endlessly
      description: >-
        A cursor line comes first, after each batch, and at least every second. Act on a batch when its cursor arrives.
        When the stream ends, resume from the last cursor, on any node.
        No version goes back or comes twice, but a missing shard's can be left out in favour of a later one. If about
        1,000 alerts wait to move to a missing shard, the stream gets 410.
      parameters:
        - {name: after, in: query, description: A cursor of the list or of this stream., schema: {type: string}}
      responses:
        '200':
          description: Lines that are each an alert or a cursor.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: '#/components/schemas/Alert'
                  - type: object
                    required: [cursor]
                    properties:
                      cursor: {type: string}
                      missing_shards: {type: array, items: {type: integer}}
                      skipped: {type: array, description: The batch's alerts of which earlier versions may have been left out., items: {type: string}}
        '410': {$ref: '#/components/responses/Error'}
        default: {$ref: '#/components/responses/Error'}
  /v1/alerts/{id}:
    post:
      operationId: handleAlert
      summary: Acknowledges, shelves or closes an alert, or adds a note. It is safe to repeat.
      description: >-
        The first acknowledgement stands. The status is 409 if the priority has risen, the emergency has changed or new words have
        sounded since `version`, if a shelve would undo a later one, or if an alert to be closed has been merged into another. A note that its author has written before is taken for
        a resend unless `version` already had it; with no `version`, if it is the author's last, and under a minute old.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            example: {action: acknowledge, version: 1, note: Calling her on 16}
            schema:
              type: object
              required: [action]
              additionalProperties: false
              properties:
                action: {type: string, enum: [acknowledge, close, note, shelve]}
                for_s: {type: integer, minimum: 0, maximum: 43200, description: How long to shelve it. 0 ends a shelving.}
                version: {type: integer, format: int64, minimum: 1, description: The one that was seen. A note needs none.}
                note: {type: string, maxLength: 1000}
      responses:
        '200':
          description: The action is durable, and every read shows it. This is the alert after it.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Alert'}
        default: {$ref: '#/components/responses/Error'}
  /v1/webhooks:
    get:
      operationId: listWebhooks
      summary: Where alerts are sent
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Webhooks'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/webhooks/{name}:
    post:
      operationId: setWebhook
      summary: Has the newest version of every alert that changes posted to an address, at least once
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              additionalProperties: false
              properties: {url: {type: string}, secret: {type: string, description: It signs each body.}}
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Webhooks'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteWebhook
      summary: Sends no more alerts there
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Webhooks'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/tracks/{id}/notes:
    get:
      operationId: listNotes
      summary: The notes on a track, on those merged into it, and on its identity
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: The oldest first., content: {application/json: {schema: {type: object, properties: {notes: {type: array, items: {$ref: '#/components/schemas/TrackNote'}}}}}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: addNote
      summary: Adds a note that all officers see
      description: >-
        The cluster keeps up to 500 notes. A request is safe to repeat for a minute. After that, the same words make a second note.
        A note follows an identity that a supervisor gave until that is taken back.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            example: {text: Boarded at noon, for_s: 3600}
            schema:
              type: object
              required: [text]
              additionalProperties: false
              properties: {text: {type: string, maxLength: 1000}, for_s: {type: integer, minimum: 1, maximum: 2592000, default: 86400}}
      responses:
        '200': {description: The note., content: {application/json: {schema: {$ref: '#/components/schemas/TrackNote'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/notes/{id}:
    delete:
      operationId: deleteNote
      summary: Removes a note
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/sectors:
    get:
      operationId: listSectors
      summary: The sectors, and who holds each
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Sectors'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/sectors/{name}:
    post:
      operationId: drawSector
      summary: Makes a sector, or gives it another shape
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: If-Match, in: header, description: 'The `etag` that was read. If it has changed since, the answer is 412.', schema: {type: string}}
        - {name: If-None-Match, in: header, description: 'With `*`, the answer is 412 if this would replace another.', schema: {type: string}}
        - {name: conditional, in: query, deprecated: true, description: It has no effect., schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json:
            example: {corners: [[23.0, 39.0], [23.5, 39.0], [23.5, 39.4], [23.0, 39.4]]}
            schema: {type: object, required: [corners], additionalProperties: false, properties: {corners: {$ref: '#/components/schemas/Corners'}}}
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Sectors'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteSector
      summary: Removes a sector
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: If-Match, in: header, description: 'The `etag` that was read. If it has changed since, the answer is 412.', schema: {type: string}}
        - {name: If-None-Match, in: header, description: 'With `*`, the answer is 412 if this would replace another.', schema: {type: string}}
        - {name: conditional, in: query, deprecated: true, description: It has no effect., schema: {type: boolean}}
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Sectors'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/sectors/{name}/holder:
    post:
      operationId: holdSector
      summary: Takes a sector, also from another officer, or leaves it
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: If-None-Match, in: header, description: 'With `*`, a take gets 412 if another officer holds the sector.', schema: {type: string}}
        - {name: If-Match, in: header, description: 'The `token` of the holder to relieve, in double quotes. A take gets 412 if another holds it.', schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [action], additionalProperties: false, properties: {action: {type: string, enum: [take, leave]}}}
      responses:
        '200': {description: All of them., content: {application/json: {schema: {$ref: '#/components/schemas/Sectors'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/emergencies:
    get:
      operationId: listEmergencies
      summary: The emergencies that nobody has cancelled or closed
      responses:
        '200':
          description: >-
            Each list has at most 1,000, the oldest first. Beyond that, the sensor with the most gives way, and keeps its newest
            unacknowledged calls.
          content:
            application/json:
              schema:
                type: object
                required: [count, emergencies, unplaced, omitted, missing_shards]
                properties:
                  count: {type: integer, description: Of the tracks in distress.}
                  omitted: {type: integer, description: How many the two lists leave out. `/v1/alerts` has them all.}
                  missing_shards: {type: array, items: {type: integer}}
                  emergencies: {type: array, description: One for each track., items: {$ref: '#/components/schemas/Emergency'}}
                  unplaced: {type: array, description: 'Those with no track, or one that has ended.', items: {$ref: '#/components/schemas/Emergency'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/calls:
    post:
      operationId: postCalls
      summary: >-
        Distress calls that an officer has heard, or that have no position or are too late to be observations. It is safe to repeat if
        each has its `time`.
      requestBody:
        required: true
        content:
          application/json:
            examples:
              officer:
                summary: An officer enters a MAYDAY that came by voice.
                value: {calls: [{emergency: distress, lat: 33.668, lon: -118.29, time: 1799100903120, text: 'Yacht Petrel, on fire, 4 aboard'}]}
              sensor:
                summary: A receiver passes on a call with no position.
                value: {calls: [{sensor: dsc, identity: 'mmsi:240000123', emergency: distress, time: 1799100903120}]}
            schema:
              type: object
              required: [calls]
              properties:
                calls:
                  type: array
                  maxItems: 50
                  items:
                    type: object
                    required: [emergency]
                    properties:
                      sensor:
                        type: string
                        maxLength: 128
                        description: A sensor needs it. A person leaves it out, and the call is then audited and signed `officer:NAME`.
                      track: {type: string, description: 'In a person''s call, the caller''s track, which is then the only one that it is taken for. If that has ended, the identity or position counts.'}
                      identity: {type: string, maxLength: 128, description: Needed unless there is a position.}
                      emergency: {type: string, description: 'As in an observation, `cancelled`, or `mentioned` for words that a person must judge.'}
                      time: {type: integer, format: int64, minimum: 0, description: 'When it was made. By this, a repeat is told from a new call. A cancellation needs it.'}
                      age_ms: {type: integer, format: int64, minimum: 0, description: How long ago it reached the sender.}
                      lat: {type: number}
                      lon: {type: number}
                      err_m: {type: number, default: 200}
                      text: {type: string, maxLength: 1000, description: The words. A mention needs them.}
      responses:
        '200':
          description: >-
            One outcome for each call. `placed` has an alert at its craft's track, and `listed` one with no track. `over` has been
            cancelled or closed, or is a cancellation that is saved. `ambiguous` is a cancellation that ended nothing, since two
            craft may have sent it, it may be older than the call, an officer entered the call, or its position fits no alarm of its identity. Only `full` must be sent again: its token has too
            many open alerts. If all are, the status is 429. `undated` is a cancellation with no `time`, which ends nothing. If all are, the
            status is 400.
          content:
            application/json:
              schema:
                type: object
                required: [outcomes]
                properties:
                  outcomes: {type: array, items: {type: string, enum: [placed, listed, over, ambiguous, full, undated, forbidden, muted]}}
                  unknown_keys: {type: array, maxItems: 20, items: {type: string}, description: Keys that have no effect. Absent if there are none.}
        default: {$ref: '#/components/responses/Error'}
components:
  schemas:
    Alert:
      type: object
      required: [alert, version, 'on', priority, raised, changed, active, notes, closed, shard]
      properties:
        alert: {type: string, description: One id for one occurrence.}
        version: {type: integer, format: int64}
        'on': {type: string, enum: [distress, sensor, enter, exit, cross, dwell, drag, collision, dark, spoof, listed, meet, loiter, archive, rules]}
        priority: {type: string, enum: [emergency, alarm, warning, caution]}
        emergency: {type: string, description: Absent if a text only mentions distress.}
        track: {type: string}
        identity: {type: string}
        name: {type: string}
        zone: {type: string, description: The one whose rule raised it.}
        list: {type: string, description: The watch list that raised it.}
        other_track: {type: string, description: Of a pair.}
        other_identity: {type: string}
        other_name: {type: string}
        sensor: {type: string, description: 'The one that raised it, or the officer who entered its gravest call.'}
        raised: {type: integer, format: int64}
        changed: {type: integer, format: int64}
        lat: {type: number}
        lon: {type: number}
        err_m: {type: number}
        last_lat: {type: number, description: 'Where its track ended, if `lat` and `lon` are a position that an officer gave.'}
        last_lon: {type: number}
        active: {type: boolean, description: 'Its condition still holds, for all that is known.'}
        stale: {type: boolean, description: Nothing has confirmed it for a long time.}
        lost: {type: boolean, description: Its track has ended. An officer's call stays active all the same.}
        doubt: {type: string, description: Why it may be false.}
        text: {type: string, description: The caller's own words.}
        count: {type: integer, format: int64, description: 'If it stands for a storm of them, how many.'}
        acknowledged: {$ref: '#/components/schemas/AlertEntry'}
        shelved: {type: object, required: [by, until], properties: {by: {type: string}, until: {type: integer, format: int64}}}
        notes: {type: array, items: {$ref: '#/components/schemas/AlertEntry'}}
        closed: {type: boolean}
        closed_by: {$ref: '#/components/schemas/AlertEntry'}
        into: {type: string, description: The alert that it was merged into.}
        shard: {type: integer, description: The one that published this version.}
    Corners: {type: array, description: Longitude and latitude., minItems: 3, maxItems: 100, items: {type: array, items: {type: number}}}
    TrackNote:
      type: object
      properties:
        note: {type: string}
        track: {type: string}
        identity: {type: string}
        by: {type: string}
        time: {type: integer, format: int64}
        until: {type: integer, format: int64}
        text: {type: string}
    Sectors:
      type: object
      required: [sectors]
      properties:
        sectors:
          type: array
          items:
            type: object
            required: [name, corners]
            properties:
              name: {type: string}
              corners: {$ref: '#/components/schemas/Corners'}
              etag: {type: string, description: For `If-Match`.}
              held: {type: object, properties: {token: {type: string, description: Its id.}, by: {type: string}, time: {type: integer, format: int64}}}
    Webhooks:
      type: object
      required: [webhooks]
      properties:
        webhooks:
          type: array
          items: {type: object, properties: {name: {type: string}, to: {type: string}, delivered_until: {type: integer, format: int64}}}
    AlertEntry:
      type: object
      required: [by, time]
      properties: {by: {type: string}, time: {type: integer, format: int64}, text: {type: string}}
    Emergency:
      type: object
      required: [alert, emergency, time, episode]
      properties:
        alert: {type: string}
        track: {type: string}
        emergency: {type: string}
        time: {type: integer, format: int64, description: When it was raised.}
        episode: {type: integer, format: int64, description: 'If it has changed, the alarm that was listed has ended, and this is a new one.'}
        identity: {type: string}
        name: {type: string}
        lat: {type: number}
        lon: {type: number}
