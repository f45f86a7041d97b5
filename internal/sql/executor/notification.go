package executor

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

func init() {
	builtin.Define("pg_notify(text, text) void volatile nonstrict notifies",
		func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
			notifications, err := getNotifications(c)
			if err == nil {
				err = notifications.Notify(arguments[0].Text(), arguments[1].Text())
			}
			return types.VoidValue, err
		})
	builtin.Define("pg_notification_queue_usage() float8 volatile notifies", func(c *builtin.Context, _ []types.Value) (types.Value, error) {
		notifications, err := getNotifications(c)
		if err != nil {
			return types.Null, err
		}
		return types.NewFloat(notifications.GetQueueUsage()), nil
	})
	builtin.DefineSet("pg_listening_channels() text volatile notifies", func(c *builtin.Context, _ []types.Value) (channels []types.Value, _ error) {
		notifications, err := getNotifications(c)
		if err != nil {
			return nil, err
		}
		for _, channel := range notifications.Listener.ListChannels() {
			channels = append(channels, types.NewString(channel))
		}
		return channels, nil
	})
}

func getNotifications(c *builtin.Context) (*sqltxn.Notifications, error) {
	session, ok := c.Session.(*functionSession)
	if !ok || session.executor.Txn.GetPhase() == sqltxn.Idle {
		return nil, pgerror.Unsupported("a notification during an online schema change")
	} else if isForwarded := session.executor.Txn.Request.Receipt != nil; isForwarded {
		_, err := session.executor.GetConnection() // A routine that is not volatile has hidden this call from the gateway.
		return nil, err
	}
	return &session.executor.Txn.Notifications, nil
}

// RunNotificationStatement runs a LISTEN, UNLISTEN or NOTIFY, and returns its command tag.
func (x *Executor) RunNotificationStatement(node *pg_query.Node) (tag string, err error) {
	notifications := &x.Txn.Notifications
	changeChannel := func(tag, channel string, listens bool) (string, error) {
		if err := x.Context.CheckUnrestricted("execute " + tag); err != nil {
			return tag, err
		}
		return tag, notifications.ChangeChannel(channel, listens)
	}
	if listen := node.GetListenStmt(); listen != nil {
		return changeChannel("LISTEN", listen.Conditionname, true)
	} else if unlisten := node.GetUnlistenStmt(); unlisten != nil {
		return changeChannel("UNLISTEN", unlisten.Conditionname, false)
	}
	return "NOTIFY", notifications.Notify(node.GetNotifyStmt().Conditionname, node.GetNotifyStmt().Payload)
}
