-- update of a tenth
UPDATE bench.orders SET urgency = urgency + 1 WHERE id % 10 = 3;
-- update from a join
UPDATE bench.orders o SET urgency = trade FROM bench.buyers b WHERE b.id = o.buyer AND country < 2;
-- cascade
DELETE FROM bench.carts WHERE id % 4 = 1;
-- backfill
ALTER TABLE bench.buyers ADD initials text;
UPDATE bench.buyers SET initials = left(address, 2);
