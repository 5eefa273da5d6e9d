# Ids through an outage
