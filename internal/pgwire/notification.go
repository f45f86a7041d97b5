package pgwire

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/sql"
	"regionsql/internal/sql/notify"
)

// writeNotifications writes all unread notifications of listener, and then registers wake.
func (c *connection) writeNotifications(listener *notify.Listener, wake func()) error {
	var batch []notify.Notification
	for hasMore := true; hasMore; {
		batch, hasMore = listener.TakeNotifications(batch[:0], wake)
		for _, notification := range batch {
			c.writeMessage(&pgproto3.NotificationResponse{
				PID: uint32(notification.ProcessID), Channel: notification.Channel, Payload: notification.Payload,
			})
		}
		if len(c.buffer) >= sql.FlushThresholdBytes {
			if err := c.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// serveNotifications sends notifications as they arrive, until the client's next message begins.
func (c *connection) serveNotifications(listener *notify.Listener) error {
	for c.reader.input.Buffered() == 0 {
		err := cmp.Or(c.writeNotifications(listener, c.interruptRead), c.flushIdle())
		if err != nil {
			return err
		}
		_, err = c.reader.input.Peek(1)
		listener.CancelWake()
		_ = c.socket.SetReadDeadline(time.Time{}) // It fails only on a closed socket.
		// That may have undone an Interrupt.
		if termination := c.session.GetTermination(); termination != nil || !errors.Is(err, os.ErrDeadlineExceeded) {
			return cmp.Or(termination, err)
		}
	}
	return nil
}
