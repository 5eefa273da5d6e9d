paths:
  /v1/backup:
    get:
      operationId: listBackupItems
      summary: What the command `backup` copies, as of now
      responses:
        '200':
          description: The items' ids and versions are opaque.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, time, complete_from, items]
                properties:
                  cluster: {type: string}
                  time: {type: integer, format: int64}
                  complete_from: {type: integer, format: int64}
                  items: {type: array, items: {type: object, required: [id, version, parts, as_of]}}
                  later_items: {type: array, description: 'More items, which an earlier release could not restore.', items: {type: object}}
                  lineage: {type: object, description: Tells whether the cluster has lost changes since an earlier listing.}
                  expiries: {type: array, description: How far each shard's observations have expired., items: {type: object}}
                  trails_from: {type: integer, format: int64}
                  gaps: {type: object, description: The periods that the cluster lacks for other reasons.}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: noteBackup
      summary: Notes that all of a listing has been copied, for the age of the last backup
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [time], properties: {time: {type: integer, format: int64, minimum: 1}}}
      responses:
        '200': {description: It is noted., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/storage:
    get:
      operationId: getStorage
      summary: The answering node's disk and history, and the cluster's last backup
      responses:
        '200':
          description: As of `time`.
          content:
            application/json:
              schema:
                type: object
                required: [node, time, disk_bytes, disk_free_bytes, observations_from, trails_from]
                properties:
                  node: {type: integer}
                  time: {type: integer, format: int64}
                  disk_bytes: {type: integer, format: int64}
                  disk_free_bytes: {type: integer, format: int64}
                  observations_from: {type: integer, format: int64}
                  trails_from: {type: integer, format: int64}
                  observations_last_ms:
                    description: How long observations will be kept at the present load. Absent in its first 3 minutes.
                    type: integer
                    format: int64
                  archive: {$ref: '#/components/schemas/Archive'}
                  last_backup: {type: integer, format: int64, description: Absent if there was none.}
        default: {$ref: '#/components/responses/Error'}
  /v1/exports:
    post:
      operationId: noteExport
      summary: Puts an export in the audit log, with the query as its description. The console calls it before it saves a file
      parameters:
        - {name: description, in: query, description: Any parameters., schema: {type: object}}
      responses:
        '200': {description: It is logged., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backup/{item}:
    get:
      operationId: readBackupItem
      summary: One part of a listed item
      parameters:
        - {name: item, in: path, required: true, schema: {type: string}}
        - {name: version, in: query, schema: {type: string}}
        - {name: as_of, in: query, schema: {type: integer, format: int64}}
        - {name: parts, in: query, schema: {type: integer, default: 1}}
        - {name: part, in: query, description: From 0., schema: {type: integer, default: 0}}
      responses:
        '200':
          description: Empty if the item has expired since it was listed.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: '#/components/responses/Error'}
  /v1/restore:
    post:
      operationId: beginRestore
      summary: Begins loading a backup into an empty cluster, or carries on with the same one
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [backup]
              properties:
                backup: {type: string}
                observations_from: {type: integer, format: int64, description: The time of its oldest observation.}
                trails_from: {type: integer, format: int64, description: The time of its oldest trail.}
                bytes: {type: integer, format: int64, description: The size of both together.}
      responses:
        '200': {description: Parts may be sent., content: {application/json: {schema: {type: object}}}}
        '409': {$ref: '#/components/responses/Error', description: 'The cluster is not empty, or would not keep so much history.'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: finishRestore
      summary: Says that all parts have been sent
      responses:
        '200': {description: No more parts are taken., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/restore/{item}:
    post:
      operationId: restoreItem
      summary: Loads one part of an item. It is safe to repeat. Only `table-tokens` is also taken outside a restore.
      parameters:
        - {name: item, in: path, required: true, description: 'Or `gaps`, for the periods that the backup lacks.', schema: {type: string}}
        - {name: complete_from, in: query, schema: {type: integer, format: int64}}
        - {name: backup_format, in: query, description: 'With `table-tokens`. If it is 1, a cluster from before 0.7.0 refuses tokens that it does not know.', schema: {type: integer}}
        - {name: backup_time, in: query, description: 'Needed, except with `gaps` and `table-tokens`.', schema: {type: integer, format: int64}}
        - {name: part, in: query, deprecated: true, description: It has no effect. Commands before 0.9.0 send it., schema: {type: integer}}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        '200': {description: The part is durable., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: The nodes and shards, as this node hears them
      responses:
        '200': {$ref: '#/components/responses/Cluster'}
        default: {$ref: '#/components/responses/Error'}
  /v1/certificates:
    get:
      operationId: listCertificates
      summary: When the certificate that each node shows to clients expires
      responses:
        '200':
          description: It leaves out nodes that are silent, serve plain HTTP or run 0.13.0.
          content:
            application/json:
              schema:
                type: object
                required: [certificates]
                properties:
                  certificates:
                    type: array
                    items:
                      type: object
                      required: [node, expires]
                      properties: {node: {type: integer}, expires: {type: integer, format: int64}}
              example: {certificates: [{node: 1, expires: 1830297600000}]}
        default: {$ref: '#/components/responses/Error'}
  /v1/routes:
    get:
      operationId: getRoutes
      summary: Which node works on each position, for clients that want to save a hop
      responses:
        '200':
          description: A hint; any node takes any observation.
          content:
            application/json:
              schema:
                type: object
                required: [cell_map, nodes, workers]
                properties:
                  cell_map: {type: string, contentEncoding: base64, description: As the Java client's CellMap reads it.}
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [id, url, up]
                      properties: {id: {type: integer}, url: {type: string}, up: {type: boolean}}
                  workers: {type: array, items: {type: integer}, description: 'A node for each shard, or 0.'}
                  now: {type: integer, format: int64, description: 'The cluster''s time, for deadlines. It is absent while the node does not know it.'}
        default: {$ref: '#/components/responses/Error'}
  /v1/cells:
    get:
      operationId: listCells
      summary: The cells that have traffic, hottest first
      responses:
        '200':
          description: Estimates from each worker's sample of its last second.
          content:
            application/json:
              schema:
                type: object
                required: [cells]
                properties:
                  cells: {type: array, items: {$ref: '#/components/schemas/Cell'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/map:
    get:
      operationId: getMap
      summary: What the map draws under the tracks
      responses:
        '200':
          description: This node's `map` settings.
          content:
            application/json:
              schema:
                type: object
                properties:
                  geojson: {type: [object, 'null']}
                  tiles: {type: [string, 'null'], description: 'A URL with {z}, {x} and {y}.'}
                  attribution: {type: [string, 'null']}
                  exercise: {type: boolean, description: 'Its tracks are not real, and the console says so.', examples: [false]}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{id}:
    delete:
      operationId: removeNode
      summary: Start to drain a node, and remove it when it holds nothing
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      responses:
        '200': {$ref: '#/components/responses/Cluster'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{id}/drain:
    post:
      operationId: drainNode
      summary: Start to move every copy off a node
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      responses:
        '200': {$ref: '#/components/responses/Cluster'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{id}/activate:
    post:
      operationId: activateNode
      summary: Call off a drain or a removal
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      responses:
        '200': {$ref: '#/components/responses/Cluster'}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{id}/vouch:
    post:
      operationId: vouchForNode
      summary: Give your word that a waiting node's disk has lost nothing
      description: If it has, saved observations are lost.
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      responses:
        '200':
          description: How many replicas were waiting.
          content:
            application/json:
              schema: {type: object, required: [released], properties: {released: {type: integer}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/finalize:
    post:
      operationId: finalize
      summary: End an upgrade, by raising the cluster's level to the highest that every member can run at
      description: Refused with 409 while some members, dead ones too, lack the next level. No node can go back afterwards.
      responses:
        '200': {$ref: '#/components/responses/Cluster'}
        default: {$ref: '#/components/responses/Error'}
  /v1/balancer:
    post:
      operationId: switchBalancer
      summary: Switch the automatic moving of cells on or off
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: ['on'], properties: {'on': {type: boolean}}}
      responses:
        '200': {$ref: '#/components/responses/Cluster'}
        default: {$ref: '#/components/responses/Error'}
  /v1/cells/{cell}/move:
    post:
      operationId: moveCell
      summary: Give a cell to a shard, and answer once it has it
      parameters:
        - {name: cell, in: path, required: true, description: An S2 token., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [shard], properties: {shard: {type: integer}}}
      responses:
        '200': {$ref: '#/components/responses/Cluster'}
        default: {$ref: '#/components/responses/Error'}
components:
  responses:
    Cluster:
      description: The cluster's status.
      content: {application/json: {schema: {$ref: '#/components/schemas/Cluster'}}}
  schemas:
    Cluster:
      type: object
      required: [node, nodes, shards, controller]
      properties:
        node: {type: integer, description: The one that answers.}
        nodes:
          type: array
          items:
            type: object
            required: [id, up, url, zone, standing, clock_offset_ms]
            properties:
              id: {type: integer}
              up: {type: boolean}
              url: {type: string}
              zone: {type: string}
              standing: {type: string, enum: [active, draining, leaving]}
              clock_offset_ms: {type: integer, format: int64, description: Its clock less the answering node's.}
              waiting: {type: string, description: Why some of its replicas may not vote yet.}
              standing_by: {type: boolean, description: 'Present, and true, while it is warming up or stopping.'}
              version: {type: string, description: 'The release that it runs, or last ran.'}
              highest_level: {type: integer, description: The highest level that this release can run at.}
        level: {type: integer, description: 'The level at which the nodes write. See finalize.'}
        removed: {type: array, items: {type: integer}, description: The ids of the nodes that have been removed.}
        shards:
          type: array
          items:
            type: object
            required: [id, worker, epoch, cells, tracks, lag_ms, load, replicas]
            properties:
              id: {type: integer}
              worker: {type: integer, description: 'A node, or 0 while there is none.'}
              epoch: {type: integer, format: int64}
              cells: {type: integer, description: Those with observations in the worker's last second.}
              tracks: {type: integer}
              lag_ms: {type: integer, format: int64, description: The longest wait for a commit in that second.}
              load: {type: integer, description: Observations a second.}
              thinned_areas: {type: integer, description: Areas of about 9 km in which overload makes it skip scans.}
              closed_areas: {type: integer, description: Those whose plots it refuses for overload.}
              replicas: {type: array, items: {type: integer}}
              moving_to: {type: array, items: {type: integer}, description: The nodes that are to hold it.}
        controller:
          type: object
          required: [leader, balancing, replicas]
          properties:
            leader: {type: integer, description: 'A node, or 0 while there is none.'}
            balancing: {type: boolean}
            replicas: {type: array, items: {type: integer}}
            moving_to: {type: array, items: {type: integer}}
    Cell:
      type: object
      required: [cell, level, shard, worker, load, ring]
      properties:
        cell: {type: string, description: An S2 token.}
        level: {type: integer}
        shard: {type: integer}
        worker: {type: integer}
        load: {type: integer, format: int64, description: Observations a second.}
        ring: {type: array, items: {type: array, items: {type: number}}, description: 'Corners, as [lon, lat].'}
