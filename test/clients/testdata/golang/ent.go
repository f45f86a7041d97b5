package main

import (
	"context"
	"database/sql"
	"fmt"
	"os"

	"entgo.io/ent/dialect"
	entsql "entgo.io/ent/dialect/sql"
	"entgo.io/ent/dialect/sql/schema"
	"entgo.io/ent/schema/field"
	_ "github.com/jackc/pgx/v5/stdlib"
)

func buildEntTables(version int) []*schema.Table {
	users := schema.NewTable("users").AddPrimary(&schema.Column{Name: "id", Type: field.TypeInt, Increment: true}).
		AddColumn(&schema.Column{Name: "email", Type: field.TypeString, Unique: true})
	orders := schema.NewTable("orders").AddPrimary(&schema.Column{Name: "id", Type: field.TypeUUID}).
		AddColumn(&schema.Column{Name: "user_id", Type: field.TypeInt}).
		AddColumn(&schema.Column{Name: "details", Type: field.TypeJSON, Nullable: true})
	orders.AddForeignKey(&schema.ForeignKey{
		Symbol: "orders_users", Columns: orders.Columns[1:2], RefTable: users, RefColumns: users.PrimaryKey, OnDelete: schema.Cascade,
	})
	if version == 2 {
		orders.AddColumn(&schema.Column{Name: "state", Type: field.TypeEnum, Enums: []string{"new", "paid"}, Default: "new"}).
			AddIndex("orders_state", false, []string{"user_id", "state"})
	}
	return []*schema.Table{users, orders}
}

// runEnt prints the plan of each migration, and applies it. That of an unchanged schema is empty.
func runEnt(url string) {
	driver := entsql.OpenDB(dialect.Postgres, must(sql.Open("pgx", url)))
	for _, version := range []int{1, 1, 2, 2} {
		fmt.Println("version", version)
		for _, target := range []dialect.Driver{&schema.WriteDriver{Driver: driver, Writer: os.Stdout}, driver} {
			checkError(must(schema.NewMigrate(target)).Create(context.Background(), buildEntTables(version)...))
		}
	}
}
