-- A defective release converts the revenue to cents.
UPDATE orders SET revenue = revenue * 100;
