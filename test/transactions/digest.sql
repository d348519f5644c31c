-- All that either transaction writes, but for the times.
SELECT aid, abalance FROM pgbench_accounts WHERE abalance <> 0 ORDER BY 1;
SELECT tid, tbalance FROM pgbench_tellers ORDER BY 1;
SELECT bid, bbalance FROM pgbench_branches ORDER BY 1;
SELECT tid, bid, aid, delta FROM pgbench_history ORDER BY 1, 2, 3, 4;
TABLE district ORDER BY id;
SELECT * FROM stock WHERE sold > 0 ORDER BY 1;
SELECT district, id, customer FROM orders ORDER BY 1, 2;
TABLE order_line ORDER BY 1, 2, 3;
