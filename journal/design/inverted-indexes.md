# GIN indexes

An entry's key is a 62-bit hash and the primary key. The hash covers an array element, or a `jsonb` scalar with the keys above it.
Keys thus have one length whatever the value, and each row that is found is tested again. Posting lists would be smaller, but
writers of different rows would conflict on them.

A search for several tokens reads one page of each in one request. The page that gets farthest supplies the candidates, and the
others remove those that they rule out. The cost follows the rarest token, without statistics. Speed has not been measured.
