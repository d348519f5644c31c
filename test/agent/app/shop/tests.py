"""Each scenario runs at ten sizes, which makes a hundred tests."""

from datetime import UTC, datetime, timedelta
from decimal import Decimal

from django.contrib.auth.models import User
from django.db import IntegrityError, transaction
from django.db.models import Count, F, ProtectedError, Sum
from django.test import TestCase, TransactionTestCase

from shop.models import Customer, Item, Order, Product, Tag

START = datetime(2026, 1, 1, tzinfo=UTC)


def fill(size):
    customer = Customer.objects.create(name="Buyer", email="buyer@example.com")
    products = Product.objects.bulk_create(Product(name=f"Part {n}", price=n + 1, stock=50, details={"grade": n % 2}) for n in range(size))
    for day in range(size):
        order = Order.objects.create(customer=customer, placed=START + timedelta(days=day))
        Item.objects.bulk_create(Item(order=order, product=product, quantity=2) for product in products[: day + 1])
    return customer, products


class InATransaction:
    @classmethod
    def setUpTestData(cls):
        cls.customer, cls.products = fill(cls.size)
        cls.staff = User.objects.create_superuser("staff", password="secret")

    def test_totals(self):
        last = Order.objects.annotate(worth=Sum(F("item__quantity") * F("item__product__price"))).latest("placed")
        self.assertEqual(last.worth, Decimal(self.size * (self.size + 1)))

    def test_stock(self):
        for product in Product.objects.select_for_update().order_by("id"):
            Product.objects.filter(pk=product.pk).update(stock=F("stock") - product.item_set.count())
        self.assertEqual(Product.objects.order_by("id").first().stock, 50 - self.size)

    def test_duplicate(self):
        with self.assertRaises(IntegrityError), transaction.atomic():
            Customer.objects.create(name="Other", email=self.customer.email)
        self.assertEqual(Customer.objects.get_or_create(email=self.customer.email)[0], self.customer)

    def test_deletion(self):
        with self.assertRaises(ProtectedError):
            self.products[0].delete()
        self.customer.delete()
        self.assertFalse(Item.objects.exists())

    def test_tags(self):
        tags = [Tag.objects.create(name=f"tag-{n}") for n in range(self.size)]
        for product in self.products:
            product.tags.set(tags)
        self.assertEqual({tag.uses for tag in Tag.objects.annotate(uses=Count("product"))}, {self.size})

    def test_json(self):
        self.assertEqual(Product.objects.filter(details__grade=1).count(), self.size // 2)

    def test_lists(self):
        self.assertTrue(self.client.login(username="staff", password="secret"))
        self.assertContains(self.client.get("/admin/shop/order/", {"status__exact": "open"}), f"{self.size} order")
        self.assertContains(self.client.get("/admin/shop/product/", {"q": "part"}), f"{self.size} product")

    def test_form(self):
        self.client.force_login(self.staff)
        reply = self.client.post(f"/admin/shop/customer/{self.customer.pk}/change/", {"name": "Renamed", "email": "new@example.com"})
        self.assertEqual(reply.status_code, 302)
        self.assertEqual(Customer.objects.get().name, "Renamed")

    def test_upsert(self):
        customers = [Customer(name="Again", email=f"{name}@example.com") for name in ("buyer", *range(self.size))]
        Customer.objects.bulk_create(customers, update_conflicts=True, unique_fields=["email"], update_fields=["name"])
        self.assertEqual(Customer.objects.filter(name="Again").count(), self.size + 1)


class Committed:
    def test_rollback(self):
        fill(self.size)
        with self.assertRaises(IntegrityError), transaction.atomic():
            Order.objects.update(status="paid")
            Order.objects.create(customer_id=-1, placed=START)  # fails at the commit
        self.assertEqual(Order.objects.filter(status="open").count(), self.size)


for size in range(1, 11):
    for scenarios, base in ((InATransaction, TestCase), (Committed, TransactionTestCase)):
        name = f"{scenarios.__name__}{size}"
        globals()[name] = type(name, (scenarios, base), {"size": size, "__module__": __name__})
del base
