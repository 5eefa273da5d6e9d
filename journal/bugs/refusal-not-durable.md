# A power cut can lose both a feed's refused report and the record of its refusal

- State: fixed
- Kind: feeds
- Found by: a review of the code
- Test: none, since it takes a power cut

`RefusalLog` never synced its file, and the batch then left the spool. It now writes with `DSYNC`, and syncs the folder when it makes the file. It
costs one fsync for each batch that has a refusal.
