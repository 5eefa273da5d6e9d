# A bucket with Object Lock refused every upload

- State: fixed
- Kind: data
- Found by: a trial from outside
- Test: `S3StoreTest.anUploadHasTheChecksumThatALockedBucketDemands`

Such a bucket demands a checksum. Uploads now have `Content-MD5`, which older stores know too, and the store's own message is kept in the error.
This was tried against a store that follows Amazon's documented rule, and not against Amazon.
