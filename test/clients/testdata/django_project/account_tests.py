"""Each test prints what it finds, which shows that the runner has undone the earlier ones."""
from django.contrib.auth.models import Group, User
from django.db import IntegrityError, connection, transaction
from django.test import TestCase, TransactionTestCase


class RolledBackTests(TestCase):
    @classmethod
    def setUpTestData(cls):
        cls.staff = Group.objects.create(name="staff")

    def test_creates_a_member(self):
        User.objects.create_user("ada").groups.add(self.staff)
        print(connection.settings_dict["NAME"], self.staff.user_set.get())

    def test_rejects_a_duplicate(self):
        with self.assertRaises(IntegrityError), transaction.atomic():
            Group.objects.create(name="staff")
        print(User.objects.count(), Group.objects.count())


class TruncatedTests(TransactionTestCase):
    reset_sequences = True

    def test_commits_a_user(self):
        print(User.objects.create_user("grace").id, User.objects.count())

    def test_commits_the_user_again(self):
        print(User.objects.create_user("grace").id, User.objects.count())
