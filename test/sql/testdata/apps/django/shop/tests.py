import io

from django.contrib.auth import authenticate
from django.contrib.auth.models import Permission, User
from django.core.management import call_command
from django.db import IntegrityError, transaction
from django.db.models import Count, F, Sum
from django.test import TestCase, TransactionTestCase

from shop.models import Customer, Order, Tag


class ShopTest(TestCase):
    def test_migrated_rows(self) -> None:
        self.assertEqual(list(Customer.objects.values_list("email", "credit")), [("ada@example.com", 10)])

    def test_queries(self) -> None:
        customer, created = Customer.objects.get_or_create(email="bo@example.com")
        self.assertTrue(created)
        orders = Order.objects.bulk_create(Order(customer=customer, total=n, details={"n": n}) for n in range(5))
        orders[2].tags.add(Tag.objects.create(name="gift"))
        Order.objects.filter(details__n__gte=3).update(total=F("total") * 2)
        found = Customer.objects.annotate(n=Count("order"), spent=Sum("order__total")).get(n__gt=0)
        self.assertEqual((found.email, found.n, found.spent), ("bo@example.com", 5, 17))
        self.assertEqual(Order.objects.select_for_update().get(tags__name="gift"), orders[2])
        self.assertEqual(len(list(Order.objects.iterator(chunk_size=2))), 5)
        self.assertEqual(customer.delete()[0], 7)

    def test_constraints(self) -> None:
        with self.assertRaises(IntegrityError), transaction.atomic():
            Customer.objects.create(email="ada@example.com")
        with self.assertRaises(IntegrityError), transaction.atomic():
            Customer.objects.update(credit=-1)

    def test_auth(self) -> None:
        User.objects.create_user("cy", password="word").user_permissions.add(Permission.objects.get(codename="add_order"))
        self.assertTrue(authenticate(username="cy", password="word").has_perm("shop.add_order"))

    def test_inspectdb(self) -> None:
        out = io.StringIO()
        call_command("inspectdb", "shop_order", "shop_customer", stdout=out)
        self.assertIn("customer = models.ForeignKey(", out.getvalue())
        self.assertIn("email = models.CharField(unique=True, max_length=200)", out.getvalue())


class CommitTest(TransactionTestCase):
    def test_foreign_key_is_checked_at_commit(self) -> None:
        with self.assertRaises(IntegrityError), transaction.atomic():
            Order.objects.create(customer_id=-1, total=1)
            self.assertEqual(Order.objects.count(), 1)
        self.assertEqual(Order.objects.count(), 0)
