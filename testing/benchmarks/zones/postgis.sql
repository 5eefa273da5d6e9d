-- Checks the entries that zones.ZoneCost found, and times PostGIS on one core over the same updates.
-- Run it with psql in the folder that ZoneCost wrote.
create extension if not exists postgis;
set max_parallel_workers_per_gather = 0;
set jit = off;
set work_mem = '1GB';
set temp_buffers = '2GB';

create temp table features (zone int, feature json);
create temp table reported (track bigint, version bigint, lon float8, lat float8);
create temp table ours (track bigint, zone int);
\copy features from zones.tsv
\copy reported from updates.tsv
\copy ours from entries.tsv

create temp table zones as select zone, st_geomfromgeojson(feature -> 'geometry') as shape from features;
create temp table updates as select track, version, st_point(lon, lat, 4326) as place from reported;
create temp table ways as select track, st_makevalid(st_removerepeatedpoints(st_makeline(place order by version))) as way
from (table updates union all table updates) twice group by track;
-- PostGIS is fastest on small pieces.
create temp table pieces as select zone, st_subdivide(shape, 64) as shape from zones;
create index on pieces using gist (shape);
create index on ways using gist (way);
analyze zones, updates, ways, pieces;

create temp table theirs as select distinct track, zone from pieces join ways on st_intersects(shape, way);
select count(*) as agreed from ours natural join theirs;
-- Its edges are straight in degrees and ours on the globe, so a way that grazes an edge can differ.
select count(*) as differing, max(greatest(
    st_distance(shape::geography, way::geography), st_length(st_intersection(shape, way)::geography))) as by_m
from ((table ours except table theirs) union (table theirs except table ours)) differences natural join zones natural join ways;

select count(*) as updates from updates;
\timing on
select sum((select count(*) from pieces where st_intersects(shape, place))) as inside from updates;
