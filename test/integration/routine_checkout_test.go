package integration

import (
	"testing"
	"time"
)

const checkoutRoutines = `
CREATE TABLE receipts (id int PRIMARY KEY, account int, created_at timestamptz);
CREATE TABLE receipt_log (id int PRIMARY KEY);
CREATE FUNCTION stamp_receipt() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN NEW.created_at := now(); INSERT INTO receipt_log VALUES (NEW.id); RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON receipts FOR EACH ROW EXECUTE FUNCTION stamp_receipt();
CREATE FUNCTION check_out(receipt int, account int, amount int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE accounts SET balance = balance - amount WHERE id = account AND balance >= amount;
  IF NOT FOUND THEN RAISE check_violation; END IF;
  INSERT INTO receipts VALUES (receipt, account);
END $$`

func TestCheckoutFunctionKeepsEscrowLocksAndStaysLocal(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		c.expectCode(c.Connect(1), "", checkoutRoutines)
		time.Sleep(5 * time.Second)
		first, second := c.openSession(1, "BEGIN", "SELECT check_out(1, 1, 30)"), c.openSession(2, "SET lock_timeout = 100")
		startedAt := time.Now()
		c.expectCode(second, "", "SELECT check_out(2, 1, 30)")
		c.expectCode(first, "", "COMMIT")
		if elapsed := time.Since(startedAt); elapsed > 25*time.Millisecond {
			c.t.Errorf("two checkouts took %v of virtual time, expected no cross-region round trip", elapsed)
		}
		c.expectCode(second, "23514", "SELECT check_out(3, 1, 50)")
		c.expectCode(second, "", "DO 'BEGIN ASSERT (SELECT balance FROM accounts WHERE id = 1) = 40 AND (SELECT count(*) FROM receipt_log) = 2; END'")
	})
}
