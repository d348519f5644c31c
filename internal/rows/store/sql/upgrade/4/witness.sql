-- Since when commits have needed a witness. No door runs during an upgrade, so a server with standbys stays trusted.
ALTER TABLE tine.timeline ADD witnessed_since timestamptz;
UPDATE tine.timeline SET witnessed_since = '-infinity' WHERE synchronous;
