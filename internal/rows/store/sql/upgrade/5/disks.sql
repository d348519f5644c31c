-- How many writes the disk of a cluster's only node had made when it last acknowledged one.
CREATE TABLE tine.disks (life int8 PRIMARY KEY, writes int8 NOT NULL);
