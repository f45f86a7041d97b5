// Command golang runs the job of one Go client against DATABASE_URL and prints its results. It is a
// separate module, so that the product does not depend on these clients.
package main

import (
	"log"
	"os"
)

func main() {
	jobs := map[string]func(url string){"pgx": runPgx, "gorm": runGorm, "migrate": runMigrate, "river": runRiver, "ent": runEnt}
	jobs[os.Args[1]](os.Getenv("DATABASE_URL"))
}

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	checkError(err)
	return value
}
