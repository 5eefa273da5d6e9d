# A report with a misspelt key is saved in silence, and a read with a misspelt filter gives everything

- State: fixed
- Kind: data
- Found by: an independent test of the known bugs
- Test: `CallsTest.aSendersUnknownKeysAreNamedAndItsDataIsSaved`

Only orders refused what they did not know. A sender's data must not be refused for a key, since the report may be distress, so the reply names such keys (`UnknownKeys`). A line with one was already read by the slower parser, which is where they are collected.

Every other request's query is held against the OpenAPI description (`QueryParameters`), which replaces three lists in the code. So a parameter works only once it is described.

Refusing them all would stop a read with a cache-buster, and a probe or a scrape that carries a tag. So a `GET` is refused only for a name that is within one letter of a filter, and names the others in a header.
