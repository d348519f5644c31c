-- The last transaction that made an object for a branch. See tine.end_era.
CREATE SEQUENCE tine.last_built;
