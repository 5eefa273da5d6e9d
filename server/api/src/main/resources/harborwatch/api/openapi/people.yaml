paths:
  /v1/sign-in/provider:
    get:
      operationId: getProvider
      summary: The OpenID Connect provider that people sign in with
      responses:
        '200': {description: Without its secret., content: {application/json: {schema: {$ref: '#/components/schemas/Provider'}}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: setProvider
      summary: Names the provider, and gives its groups roles
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Provider'}}}
      responses:
        '200': {description: Without its secret., content: {application/json: {schema: {$ref: '#/components/schemas/Provider'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: removeProvider
      summary: Ends sign-in, and all sessions
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/sign-in:
    get:
      operationId: beginSignIn
      summary: Where the console sends a person to sign in
      responses:
        '200': {description: It has no url if there is no provider., content: {application/json: {schema: {type: object, properties: {url: {type: string}}}}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: finishSignIn
      summary: Gives a token for the provider's code
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [code, verifier, redirect_uri]
              properties:
                code: {type: string}
                verifier: {type: string, description: Its S256 challenge must also have been the nonce.}
                redirect_uri: {type: string}
      responses:
        '200': {description: The session., content: {application/json: {schema: {type: object, properties: {token: {type: string}}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/session:
    get:
      operationId: getSession
      summary: The other sessions of the caller's person
      responses:
        '200':
          description: There are none for a token that an admin issued.
          content:
            application/json:
              schema:
                type: object
                properties:
                  others:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string, description: That of its token.}
                        page: {type: string, description: The address at which it signed in.}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: renewSession
      summary: Keeps the caller's session for another 12 hours
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: signOut
      summary: Ends the caller's session. Any other token stays valid, and leaves its sectors.
      description: A session that the console opened ends together with its person's other sessions in that browser. After 503, send it again. Both 200 and 401 mean that no node honours the session.
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/audit:
    get:
      operationId: readAuditLog
      summary: Who changed or exported what, in up to 31 days
      parameters:
        - {name: from, in: query, description: 'Default: a day before to.', schema: {type: string}}
        - {name: to, in: query, description: 'Default: now.', schema: {type: string}}
      responses:
        '200':
          description: The oldest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: {type: integer, format: int64, description: 'The from to ask for next, if there are over 10,000.'}
                  dropped_until: {type: integer, format: int64, description: Deeds up to this time may be missing.}
                  deeds:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        time: {type: integer, format: int64}
                        token: {type: string}
                        name: {type: string}
                        from: {type: string}
                        request: {type: string}
                        body: {type: string}
                        status: {type: integer}
        default: {$ref: '#/components/responses/Error'}
components:
  schemas:
    Provider:
      type: object
      description: Empty if none is set. One that is set needs issuer, client_id and groups.
      properties:
        issuer: {type: string}
        client_id: {type: string}
        client_secret: {type: string, writeOnly: true}
        ca_pem: {type: string, writeOnly: true}
        scope: {type: string, default: openid profile offline_access}
        groups_claim: {type: string, default: groups}
        check_every_s: {type: integer, minimum: 1, maximum: 3600, default: 60}
        groups:
          type: array
          items:
            type: object
            required: [group, role]
            properties:
              group: {type: string}
              role: {type: string, enum: [partner, officer, supervisor, admin]}
              area: {type: string, description: 'For a partner: west,south,east,north.'}
              sectors: {type: array, items: {type: string}}
